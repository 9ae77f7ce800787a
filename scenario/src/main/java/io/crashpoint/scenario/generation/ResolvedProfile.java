package io.crashpoint.scenario.generation;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import io.crashpoint.trace.Digests;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;

/**
 * A profile with every default filled in for one target.
 *
 * @param choices the choices of each setting
 * @param tag 16 bits of a hash of all that affects the profile's scenarios
 */
record ResolvedProfile(
    Profile profile,
    Map<Setting<?>, List<?>> choices,
    SortedMap<String, List<String>> libraryChoices,
    int tag) {
  static ResolvedProfile resolve(Profile profile, Target target) {
    Map<Setting<?>, List<?>> choices = new LinkedHashMap<>();
    Setting.listSettings()
        .forEach(setting -> choices.put(setting, resolveChoices(profile, setting, target)));
    SortedMap<String, List<String>> libraryChoices =
        new LibrarySettings(target).resolveChoices(profile);
    String identity =
        List.of(
                choices.values(),
                libraryChoices,
                profile.steps() == null
                    ? "null"
                    : profile.steps().stream().map(Step::format).toList(),
                profile.faults().stream().map(ScenarioWriter::formatFault).toList(),
                String.valueOf(profile.scenarioSeed()))
            .toString();
    return new ResolvedProfile(
        profile, choices, libraryChoices, (int) Digests.combine(0, identity.hashCode()) & 0xffff);
  }

  /** Returns the settings that neither the file nor the target restricts. */
  List<Setting<?>> listFreeSettings() {
    return Setting.listSettings().stream()
        .filter(
            setting ->
                !profile.choices().containsKey(setting)
                    && getChoices(setting).equals(profile.getChoices(setting)))
        .toList();
  }

  List<?> getChoices(Setting<?> setting) {
    return Objects.requireNonNull(choices.get(setting));
  }

  private static List<?> resolveChoices(Profile profile, Setting<?> setting, Target target) {
    if (profile.steps() != null || profile.choices().containsKey(setting)) {
      return profile.getChoices(setting);
    }
    if (setting == Setting.DISK_MODEL) {
      return target.getDiskModels().stream()
          .map(Setting.DISK_MODEL.getType()::parse)
          .filter(model -> model != DiskModel.PROCESS || target.getDiskModels().size() == 1)
          .toList();
    }
    boolean unsupported =
        (setting == Setting.IO_ERRORS
                && !target.getCapabilities().contains(Capability.IO_ERROR_HANDLING))
            || (setting == Setting.LOST_DISK_PERCENT
                && !target.getCapabilities().contains(Capability.LOST_DISK_RECOVERY))
            || (setting == Setting.DISK_ROLLBACK_PERCENT
                && !target.getCapabilities().contains(Capability.DISK_ROLLBACK_RECOVERY));
    return unsupported ? List.of(0L) : profile.getChoices(setting);
  }
}
