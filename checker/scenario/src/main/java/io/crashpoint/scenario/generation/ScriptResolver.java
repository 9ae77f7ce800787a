package io.crashpoint.scenario.generation;

import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.LibrarySettings;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.SettingChange;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks the steps of a script against a target, and expands those that stand for random faults.
 */
final class ScriptResolver {
  private ScriptResolver() {}

  /**
   * Returns {@code step} with the canonical name and value of the setting that it changes.
   *
   * @throws ConfigException if {@code target} cannot change that setting to that value
   */
  static Step resolveStep(Step step, Profile profile, Target target) {
    if (step instanceof Step.Redeliver redeliver && target.usesSockets()) {
      // TCP delivers nothing twice, so a script for any target gets what generated steps do.
      return new Step.ResetConnections(redeliver.nodes(), 0);
    }
    if (!(step instanceof Step.Reconfigure change)) {
      return step;
    }
    String prefix = "profile '" + profile.name() + "': reconfigure: ";
    SortedSet<String> names = new TreeSet<>(target.getChangeableSettings());
    String name =
        LibrarySettings.findSpelling(names, change.setting())
            .orElseThrow(
                () ->
                    new ConfigException(
                        prefix
                            + "setting '"
                            + change.setting()
                            + "' is not among the target's changeable settings "
                            + names));
    Optional<Setting<Long>> shared = SettingChange.findSharedSetting(name);
    if (shared.isEmpty()) {
      return new Step.Reconfigure(
          change.nodes(),
          name,
          new LibrarySettings(target).parseValue(profile, name, change.value()));
    }
    try {
      ValueType<Long> type = shared.get().getType();
      return new Step.Reconfigure(change.nodes(), name, type.format(type.parse(change.value())));
    } catch (IllegalArgumentException exception) {
      throw new ConfigException(prefix + name + ": " + exception.getMessage());
    }
  }

  static boolean hasRandomFaults(Profile profile) {
    return profile.steps() != null
        && profile.steps().stream().anyMatch(Step.RandomFaults.class::isInstance);
  }

  /**
   * Returns the script, with optional armed faults for each random_faults step; null if there is
   * none.
   */
  static @Nullable List<Step> expandScript(ResolvedProfile resolved, Settings settings, long seed) {
    List<Step> script = resolved.profile().steps();
    if (script == null) {
      return null;
    }
    Set<Capability> capabilities = resolved.target().getCapabilities();
    RandomStream random = new RandomStream(seed, "random-faults", 0);
    StepList drawn =
        new StepList(settings.withValue(FaultSettings.PROCESS_KILL_PERCENT, 30L), random, resolved);
    List<Step> steps = new ArrayList<>();
    for (Step step : script) {
      if (!(step instanceof Step.RandomFaults faults)) {
        steps.add(resolveStep(step, resolved.profile(), resolved.target()));
        continue;
      }
      for (long index = 0; index < faults.count(); index++) {
        int kind = random.nextInt(4);
        FaultEffect effect;
        if (kind == 0) {
          effect =
              FaultEffect.drawSlowCall(
                  random, settings.getValue(EnvironmentSettings.ELECTION_TIMEOUT));
        } else if (kind == 1 && capabilities.contains(Capability.IO_ERROR_HANDLING)) {
          effect = FaultEffect.drawIoError(random.drawElement(FaultKind.IO_ERRORS), random);
        } else {
          effect = drawn.drawCrash(drawn.drawDuration(), Nodes.NONE);
        }
        steps.add(
            Step.Crash.createArmed(
                    faults.nodes(),
                    effect,
                    random.drawBetween(1, faults.withinCalls()),
                    PhaseFilter.ANY)
                .withOptionalFault());
      }
    }
    return steps;
  }
}
