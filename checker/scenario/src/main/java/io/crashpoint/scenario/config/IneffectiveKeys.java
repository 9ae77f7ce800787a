package io.crashpoint.scenario.config;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LossKind;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Refuses keys that would be ignored, because a campaign would then pass without testing what its
 * file says.
 */
final class IneffectiveKeys {
  private static final String NO_ROUNDS =
      "was removed, because a campaign has no rounds; delete the key";

  /** The message for each key that a release had. */
  static final Map<String, String> REMOVED_KEYS =
      Map.of(
          "search.signature",
          "was removed, because logical found no bug sooner; delete the key, and the search uses the full signature",
          "search.min_round_size",
          NO_ROUNDS,
          "search.max_round_size",
          NO_ROUNDS,
          "search.round_lag",
          NO_ROUNDS);

  /** The options that only the recovered-state strategy reads. */
  private static final Set<Option<?>> SEARCH_OPTIONS =
      Set.of(
          Option.GUIDED_PERCENT,
          Option.FOCUSED_PERCENT,
          Option.PROBES,
          Option.MAX_FAULTS,
          Option.CONTEXTS,
          Option.EXACT_SKIPS,
          Option.SECOND_CRASHES,
          Option.CHOSEN_FAULTS);

  /** With a value of 0, each keeps the search from adding such faults to a script. */
  private static final List<Setting<Long>> SEARCHED_FAULTS =
      List.of(FaultSettings.CRASHES, FaultSettings.IO_ERRORS, FaultSettings.SLOW_CALLS);

  private IneffectiveKeys() {}

  /** Checks the top-level {@code entries} of {@code config}, which its profiles inherit. */
  static void checkCampaign(String fileName, CampaignConfig config, List<YamlValue> entries) {
    for (YamlValue entry : entries) {
      String removal = REMOVED_KEYS.get(entry.key());
      if (removal != null) {
        throw entry.createError(removal);
      }
      Option.findOption(entry.key()).ifPresent(option -> checkOption(config, option, entry));
    }
    checkProfiles(config.profiles(), entries);
    if (config.isSweep()) {
      config.profiles().forEach(profile -> checkSweepChoices(profile, fileName));
    }
    // A finding file is a record of a run, not a request.
    if (config.finding().isEmpty()) {
      config.profiles().forEach(profile -> checkFaultEffects(profile, fileName));
    }
  }

  /** All runs of a sweep's profile have one scenario, and so one value of each setting. */
  private static void checkSweepChoices(Profile profile, String fileName) {
    Map<String, List<?>> choicesByKey = new TreeMap<>();
    profile.libraryChoices().forEach((name, values) -> choicesByKey.put("library." + name, values));
    Settings.listSettings().stream()
        .filter(profile.choices()::containsKey)
        .forEach(setting -> choicesByKey.put(setting.getKey(), profile.getChoices(setting)));
    choicesByKey.forEach(
        (key, values) -> {
          if (Set.copyOf(values).size() > 1) {
            throw new ConfigException(
                "%s: profile '%s': a sweep would use only one value of %s; write a profile for each value"
                    .formatted(fileName, profile.name(), key));
          }
        });
  }

  private static void checkFaultEffects(Profile profile, String fileName) {
    List<FaultEffect> effects = new ArrayList<>();
    for (Step step : Objects.requireNonNullElse(profile.steps(), List.<Step>of())) {
      if (step instanceof Step.Crash crash) {
        effects.add(crash.getEffect());
      }
    }
    profile.faults().forEach(fault -> effects.add(fault.effect()));
    for (FaultEffect effect : effects) {
      if (Set.of(LossKind.FLIP_BIT, LossKind.ZERO_SECTOR).contains(effect.loss().kind())
          && profile.script().strict()
          && !profile.getChoices(EnvironmentSettings.DISK_MODEL).contains(DiskModel.CORRUPT)) {
        throw new ConfigException(
            "%s: profile '%s': loss: %s has no effect unless disk.model is corrupt"
                .formatted(fileName, profile.name(), effect.loss()));
      }
      boolean ignoresLoss =
          effect.kind() != FaultKind.POWER_LOSS
              && !effect.loss().equals(Loss.ALL)
              && !effect.loss().equals(Loss.NONE);
      if (ignoresLoss || (effect.kind().getIoFault() != null && !effect.peers().isEmpty())) {
        throw new ConfigException(
            "%s: profile '%s': %s has no effect on a fault of kind %s"
                .formatted(
                    fileName,
                    profile.name(),
                    ignoresLoss ? "loss: " + effect.loss() : "peers: " + effect.peers(),
                    ValueType.formatName(effect.kind())));
      }
    }
  }

  /** Checks that each of {@code entries} takes effect in one of {@code profiles}. */
  static void checkProfiles(List<Profile> profiles, List<YamlValue> entries) {
    for (YamlValue entry : entries) {
      if (entry.key().equals("scripted_steps")
          && profiles.stream().allMatch(profile -> profile.steps() == null)) {
        throw entry.createError("has no effect without steps");
      }
    }
    if (profiles.stream().anyMatch(profile -> profile.steps() == null)) {
      return;
    }
    List<YamlValue> ignored = entries.stream().filter(IneffectiveKeys::isIgnoredByScript).toList();
    if (!ignored.isEmpty()) {
      String otherKeys =
          ignored.stream()
              .skip(1)
              .map(entry -> ", nor does " + entry.key())
              .collect(Collectors.joining());
      throw ignored
          .get(0)
          .createError(
              "has no effect beside steps"
                  + otherKeys
                  + "; write the faults and operations as steps, or remove steps to have them generated");
    }
  }

  private static boolean isIgnoredByScript(YamlValue entry) {
    for (Setting<Long> setting : SEARCHED_FAULTS) {
      if (setting.getKey().equals(entry.key())) {
        return entry.getElements().stream()
            .anyMatch(value -> value.getValue(setting.getType()) > 0);
      }
    }
    return Settings.listSettings().stream()
        .anyMatch(
            setting ->
                setting.getKey().equals(entry.key())
                    && setting.isGeneratorInput()
                    && !setting.equals(ClusterSettings.FULL_SIZE));
  }

  private static void checkOption(CampaignConfig config, Option<?> option, YamlValue entry) {
    if (option.getKey().startsWith("sweep.") && option != Option.SWEEP_NODES && !config.isSweep()) {
      throw entry.createError("has no effect without a node in sweep.nodes");
    }
    if (option == Option.STRATEGY
        && config.isSweep()
        && config.getValue(Option.STRATEGY) != Strategy.EXHAUSTIVE) {
      throw entry.createError("has no effect beside sweep, which is always exhaustive");
    }
    if (option == Option.RUNS
        && config.getStrategy() == Strategy.RANDOM
        && config.getLong(Option.RUNS) > config.profiles().size()
        && config.profiles().stream().allMatch(profile -> profile.scenarioSeed() != null)) {
      throw entry.createError(
          "has no effect, because strategy random runs a profile with scenario_seed once");
    }
    if (option == Option.MIN_RUNS && config.options().containsKey(Option.RUNS)) {
      throw entry.createError("has no effect beside runs; delete one of them");
    }
    if ((option == Option.SWARM_PERCENT || option == Option.SCALED_PERCENT)
        && !config.getValue(option).equals(0L)) {
      if (config.isSweep()) {
        throw entry.createError("has no effect beside sweep");
      }
      if (config.profiles().stream()
          .noneMatch(profile -> profile.isGenerated() || profile.isFullSize())) {
        throw entry.createError("has no effect without a generated profile");
      }
    }
    if (SEARCH_OPTIONS.contains(option) && config.getStrategy() != Strategy.RECOVERED_STATE) {
      throw entry.createError(
          "has no effect "
              + (config.isSweep()
                  ? "beside sweep"
                  : "with strategy " + ValueType.formatName(config.getStrategy())));
    }
  }
}
