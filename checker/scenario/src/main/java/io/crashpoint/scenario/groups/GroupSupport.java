package io.crashpoint.scenario.groups;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.LibrarySettings;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.JvmSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ClaimLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The settings and steps that exclude several groups, or need them. */
public final class GroupSupport {
  /** With several groups, each of these has its simplest value. */
  private static final List<Setting<?>> SINGLE_GROUP_SETTINGS =
      List.of(
          ClusterSettings.UPGRADE_FROM,
          FaultSettings.DISK_ROLLBACK_PERCENT,
          FaultSettings.RESTORE_PERCENT,
          FaultSettings.STEADY_STATE_PERCENT,
          TrafficSettings.LOAD_PERCENT,
          TrafficSettings.CLIENT_PROCESSES,
          JvmSettings.SALTED_RECOVERY);

  private GroupSupport() {}

  /** Returns whether a run with several groups can run {@code step}. */
  public static boolean isSupported(Step step) {
    return !((step instanceof Step.LoseDisk loss && loss.olderCopy())
        || step instanceof Step.LoseFile
        || step instanceof Step.CopyDisk
        || step instanceof Step.RollBackDisk
        || step instanceof Step.DamageDisk
        || step instanceof Step.Restoring
        || step instanceof Step.Upgrade
        || step instanceof Step.StartCycle
        || step instanceof Step.RepeatCycle
        || step instanceof Step.SettleUnderLoad
        || step instanceof Step.CheckSteadyState);
  }

  /** Turns off what several groups exclude, if {@code settings} have several. */
  public static Settings restrictSettings(Settings settings) {
    if (!settings.hasSeveralGroups()) {
      return settings;
    }
    Settings restricted =
        Settings.create(
            setting ->
                (SINGLE_GROUP_SETTINGS.contains(setting) ? Settings.SIMPLEST : settings)
                    .getValue(setting));
    return restricted.getDiskModel() == DiskModel.CORRUPT
        ? restricted.withValue(EnvironmentSettings.DISK_MODEL, DiskModel.LINUX)
        : restricted;
  }

  /** Throws {@link ConfigException} if {@code profile} asks for something that no run would do. */
  public static void checkProfile(Profile profile, Target target) {
    List<Long> groupCounts = profile.getChoices(ClusterSettings.GROUPS);
    // A finding is no strict script, and may keep a generated step that has no effect.
    List<Step> steps =
        profile.script().strict()
            ? Objects.requireNonNullElse(profile.steps(), List.of())
            : List.of();
    if (groupCounts.contains(1L)) {
      for (Step step : steps) {
        if (step instanceof Step.Hosting) {
          throw createError(
              profile, "the step '" + step.format() + "' needs cluster.groups above 1");
        }
      }
    }
    if (Collections.max(groupCounts) == 1) {
      return;
    }
    if (!target.hostsGroups() || target.getProtocolProfile().claimLevel() == ClaimLevel.CLIENTS) {
      throw createError(
          profile,
          "cluster.groups is above 1, but the target hosts one group in a process; its adapter must implement hostsGroups and startHost, at a claim level above CLIENTS");
    }
    for (Step step : steps) {
      if (!isSupported(step)) {
        throw createError(profile, "the step '" + step.format() + "' needs cluster.groups: 1");
      }
    }
    // A profile that also has runs with one group uses these settings there.
    if (!groupCounts.contains(1L)) {
      checkSettings(profile);
      checkLibrarySettings(profile, target);
    }
  }

  private static void checkSettings(Profile profile) {
    for (Setting<?> setting : SINGLE_GROUP_SETTINGS) {
      Object simplest = Settings.SIMPLEST.getValue(setting);
      if (profile.choices().containsKey(setting)
          && !profile.getChoices(setting).stream().allMatch(simplest::equals)) {
        throw createError(profile, setting.getKey() + " needs cluster.groups: 1");
      }
    }
    if (profile.choices().containsKey(EnvironmentSettings.DISK_MODEL)
        && profile.getChoices(EnvironmentSettings.DISK_MODEL).contains(DiskModel.CORRUPT)) {
      throw createError(profile, "disk.model: corrupt needs cluster.groups: 1");
    }
  }

  private static void checkLibrarySettings(Profile profile, Target target) {
    Map<String, List<String>> choices = new LibrarySettings(target).resolveChoices(profile);
    getRequiredLibrarySettings(target)
        .forEach(
            (name, value) -> {
              if (LibrarySettings.isGiven(profile, name)
                  && !Objects.requireNonNull(choices.get(name)).stream().allMatch(value::equals)) {
                throw createError(
                    profile, "library setting '" + name + "' needs cluster.groups: 1");
              }
            });
  }

  /** Returns the library settings that have one value in every run with several groups. */
  public static SortedMap<String, String> getRequiredLibrarySettings(Target target) {
    SortedMap<String, String> required = new TreeMap<>();
    target.getSettingChoices().forEach((name, choices) -> required.put(name, choices.get(0)));
    required.keySet().retainAll(target.getSingleGroupSettings());
    return required;
  }

  /**
   * Returns what the runs of {@code profiles} with several groups omit; nothing if there are none.
   */
  public static List<String> listExclusions(List<Profile> profiles, Target target) {
    if (profiles.stream()
        .allMatch(profile -> Collections.max(profile.getChoices(ClusterSettings.GROUPS)) == 1)) {
      return List.of();
    }
    List<String> exclusions = new ArrayList<>();
    SINGLE_GROUP_SETTINGS.forEach(setting -> exclusions.add(setting.getKey()));
    getRequiredLibrarySettings(target).keySet().forEach(name -> exclusions.add("library." + name));
    exclusions.addAll(
        List.of("damaged disks", "lost files", "fault cycles", "the full-disk check"));
    if (target.getReplicaFiles() == null) {
      exclusions.add("file limits");
    }
    return exclusions;
  }

  private static ConfigException createError(Profile profile, String problem) {
    return new ConfigException("profile '" + profile.name() + "': " + problem);
  }
}
