package io.crashpoint.scenario.generation;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.LibrarySettings;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.groups.GroupSupport;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.SettingChange;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.upgrade.CommonTarget;
import io.crashpoint.target.Capability;
import io.crashpoint.target.LogRetention;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Digests;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A profile with every default filled in for one target.
 *
 * @param choices the choices of each setting
 * @param freeSettings those that neither the file nor the target restricts
 * @param target its claims are those that hold in the runs of this profile
 * @param tag 16 bits of a hash of all that affects the profile's scenarios
 */
record ResolvedProfile(
    Profile profile,
    Map<Setting<?>, List<?>> choices,
    Set<Setting<?>> freeSettings,
    SortedMap<String, List<String>> libraryChoices,
    Target target,
    int tag) {
  /** A model that exempts failures is drawn this many times less often than each other model. */
  private static final int SOUND_MODEL_WEIGHT = 4;

  /** The capabilities without which a setting defaults to its simplest value. */
  private static final Map<Setting<?>, Set<Capability>> REQUIRED_CAPABILITIES =
      Map.ofEntries(
          Map.entry(EnvironmentSettings.FOREIGN_FILES, Set.of(Capability.FOREIGN_FILES)),
          Map.entry(EnvironmentSettings.SHORT_READS, Set.of(Capability.SHORT_READS)),
          Map.entry(EnvironmentSettings.REPLAY_PERCENT, Set.of(Capability.STALE_MESSAGES)),
          Map.entry(EnvironmentSettings.NEW_ADDRESS_PERCENT, Set.of(Capability.ADDRESS_CHANGES)),
          Map.entry(FaultSettings.IO_ERRORS, Set.of(Capability.IO_ERROR_HANDLING)),
          Map.entry(FaultSettings.RESOURCE_LIMITS, Set.of(Capability.IO_ERROR_HANDLING)),
          Map.entry(FaultSettings.LOST_DISK_PERCENT, Set.of(Capability.LOST_DISK_RECOVERY)),
          Map.entry(FaultSettings.DISK_ROLLBACK_PERCENT, Set.of(Capability.DISK_ROLLBACK_RECOVERY)),
          Map.entry(FaultSettings.CLEAN_STOPS, Set.of(Capability.CLEAN_STOP)),
          Map.entry(FaultSettings.CLOCK_JUMPS, Set.of(Capability.WALL_CLOCK_JUMPS)),
          Map.entry(
              FaultSettings.STATE_MACHINE_ERRORS, Set.of(Capability.STATE_MACHINE_ERROR_HANDLING)),
          Map.entry(
              FaultSettings.REJOIN_PERCENT,
              Set.of(Capability.REJOIN_AFTER_REMOVAL, Capability.LOST_DISK_RECOVERY)),
          Map.entry(TrafficSettings.DEGENERATE_PERCENT, Set.of(Capability.ARBITRARY_COMMANDS)),
          Map.entry(EnvironmentSettings.CLOCK_ORIGIN, Set.of(Capability.ANY_CLOCK_ORIGIN)),
          Map.entry(FaultSettings.LEARNER_CHANGES, Set.of(Capability.LEARNERS)),
          Map.entry(FaultSettings.MAJORITY_PERCENT, Set.of(Capability.PROGRESS_WITH_MAJORITY)),
          Map.entry(FaultSettings.STEADY_STATE_PERCENT, Set.of(Capability.STEADY_STATE)));

  /**
   * Returns the profile for runs without an upgrade, and then for each of {@code earlierTargets}.
   */
  static List<ResolvedProfile> resolveAll(
      Profile profile, Target target, List<Target> earlierTargets) {
    GroupSupport.checkProfile(profile, target);
    long number = Collections.max(profile.getChoices(ClusterSettings.UPGRADE_FROM));
    if (number > earlierTargets.size()) {
      throw new ConfigException(
          "profile '%s': cluster.upgrade_from is %s, but --upgrade-from names %s earlier builds"
              .formatted(profile.name(), number, earlierTargets.size()));
    }
    return Stream.concat(
            Stream.of(target),
            earlierTargets.stream().map(earlier -> new CommonTarget(target, earlier)))
        .map(claims -> resolveProfile(profile, claims, earlierTargets.size()))
        .toList();
  }

  private static ResolvedProfile resolveProfile(Profile profile, Target target, int earlierCount) {
    Map<Setting<?>, List<?>> choices = new LinkedHashMap<>();
    Settings.listSettings()
        .forEach(setting -> choices.put(setting, resolveChoices(profile, setting, target)));
    if (profile.steps() == null && !profile.choices().containsKey(ClusterSettings.UPGRADE_FROM)) {
      choices.put(
          ClusterSettings.UPGRADE_FROM,
          LongStream.range(0, Math.max(1, 2L * earlierCount))
              .map(index -> index % 2 == 0 ? 0 : index / 2 + 1)
              .boxed()
              .toList());
    }
    if (profile.steps() != null) {
      // Only the check matters here.
      profile.steps().forEach(step -> ScriptResolver.resolveStep(step, profile, target));
    }
    SortedMap<String, List<String>> libraryChoices =
        new LibrarySettings(target).resolveChoices(profile);
    checkLoadSettings(profile, target, libraryChoices);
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
    Set<Setting<?>> freeSettings = new HashSet<>(choices.keySet());
    freeSettings.removeIf(
        setting ->
            profile.choices().containsKey(setting)
                || !profile.getChoices(setting).equals(choices.get(setting)));
    return new ResolvedProfile(
        profile,
        choices,
        freeSettings,
        libraryChoices,
        target,
        (int) Digests.combine(0, identity.hashCode()) & 0xffff);
  }

  private static void checkLoadSettings(
      Profile profile, Target target, SortedMap<String, List<String>> libraryChoices) {
    if (profile.steps() != null
        || !profile.choices().containsKey(TrafficSettings.LOAD_PERCENT)
        || Collections.max(profile.getChoices(TrafficSettings.LOAD_PERCENT)) == 0) {
      return;
    }
    target
        .getLoadSettings()
        .forEach(
            (name, value) -> {
              if (LibrarySettings.isGiven(profile, name)
                  && !Objects.requireNonNull(libraryChoices.get(name)).contains(value)) {
                throw new ConfigException(
                    "profile '%s': traffic.load_percent has no effect, because the target claims progress under load only with library setting '%s' at %s"
                        .formatted(profile.name(), name, value));
              }
            });
  }

  /** Returns whether a run of this profile may have a positive value of {@code setting}. */
  boolean isPermitted(Setting<Long> setting) {
    return getChoices(setting).stream().anyMatch(value -> !value.equals(0L));
  }

  /** Returns whether only clients observe the target, so that no event shows its protocol. */
  boolean isOpaqueServer() {
    return target.hasClients() && target.getProtocolProfile().claimLevel() == ClaimLevel.CLIENTS;
  }

  /** Returns whether the nodes exchange bytes that nothing decodes. */
  boolean hasOpaqueStreams() {
    return target.usesSockets()
        && !target.getProtocolProfile().claimLevel().includes(ClaimLevel.MESSAGES);
  }

  /** Returns the entries that a node keeps behind its snapshot; 0 if the target does not say. */
  long getRetainedEntryCount(Settings settings, SortedMap<String, String> library) {
    LogRetention retention = target.getLogRetention(settings.createNodeSettings(library));
    return retention == null ? 0 : retention.entryCount();
  }

  /**
   * Returns whether a leader may retain its whole log for a lagging voter, and this profile permits
   * the voter change that then causes an install.
   */
  boolean mayNeedNewVoterForInstall(Settings settings, SortedMap<String, String> library) {
    return isPermitted(FaultSettings.VOTER_CHANGES)
        && target.getLogRetention(settings.createNodeSettings(library)) == null;
  }

  /** Adds a spare that no step generated from {@code settings} uses, unless the count is set. */
  Settings reserveSpare(Settings settings) {
    return freeSettings.contains(ClusterSettings.SPARES)
        ? settings.withValue(ClusterSettings.SPARES, settings.getLong(ClusterSettings.SPARES) + 1)
        : settings;
  }

  SortedMap<String, String> drawLibrarySettings(Settings settings, RandomStream random) {
    SortedMap<String, String> library = new TreeMap<>();
    libraryChoices.forEach((name, values) -> library.put(name, random.drawElement(values)));
    if (settings.hasSeveralGroups()) {
      library.putAll(GroupSupport.getRequiredLibrarySettings(target));
    }
    return library;
  }

  List<?> getChoices(Setting<?> setting) {
    return Objects.requireNonNull(choices.get(setting));
  }

  /** Returns the values that each changeable setting may take, where there are several. */
  SortedMap<String, List<String>> listChangeableChoices(Settings settings) {
    SortedMap<String, List<String>> changeable = new TreeMap<>(libraryChoices);
    for (Setting<Long> setting : SettingChange.SHARED_SETTINGS) {
      // The run's timeouts allow for chunks that are somewhat smaller than its own.
      long minimum =
          setting == ClusterSettings.SNAPSHOT_CHUNK_BYTES ? settings.getLong(setting) / 4 : 0;
      // The run's own chunks are the only ones that are known to suit its bandwidth.
      long maximum =
          setting == ClusterSettings.SNAPSHOT_CHUNK_BYTES
                  && settings.getLong(EnvironmentSettings.BANDWIDTH) > 0
              ? settings.getLong(setting)
              : Long.MAX_VALUE;
      changeable.put(
          setting.getKey(),
          profile.getChoices(setting).stream()
              .filter(value -> value >= minimum && value <= maximum)
              .map(setting.getType()::format)
              .toList());
    }
    changeable.keySet().retainAll(target.getChangeableSettings());
    if (settings.hasSeveralGroups()) {
      changeable.keySet().removeAll(target.getSingleGroupSettings());
    }
    changeable.values().removeIf(values -> values.stream().distinct().count() < 2);
    return changeable;
  }

  private static List<?> resolveChoices(Profile profile, Setting<?> setting, Target target) {
    if (profile.steps() != null || profile.choices().containsKey(setting)) {
      return profile.getChoices(setting);
    }
    if (setting == EnvironmentSettings.DISK_MODEL) {
      return target.getDiskModels().stream()
          .map(EnvironmentSettings.DISK_MODEL.getType()::parse)
          .filter(model -> model != DiskModel.PROCESS || target.getDiskModels().size() == 1)
          // Damage may stop a cluster before its run is full-size.
          .filter(
              model ->
                  model != DiskModel.CORRUPT
                      || !profile.isFullSize()
                      || target.getDiskModels().size() == 1)
          .flatMap(
              model ->
                  Collections.nCopies(
                      model != DiskModel.CORRUPT && target.getDiskModels().contains("corrupt")
                          ? SOUND_MODEL_WEIGHT
                          : 1,
                      model)
                      .stream())
          .toList();
    }
    if (setting == ClusterSettings.VOTERS
        && !target.getCapabilities().contains(Capability.SMALL_GROUPS)) {
      return profile.getChoices(ClusterSettings.VOTERS).stream()
          .filter(
              count ->
                  count >= 3
                      || (count == 1 && target.getCapabilities().contains(Capability.SINGLE_VOTER)))
          .toList();
    }
    boolean unsupported =
        (setting == FaultSettings.RESTORE_PERCENT && target.getBackupTools() == null)
            || !target
                .getCapabilities()
                .containsAll(REQUIRED_CAPABILITIES.getOrDefault(setting, Set.of()));
    return unsupported ? List.of(Settings.SIMPLEST.getValue(setting)) : profile.getChoices(setting);
  }
}
