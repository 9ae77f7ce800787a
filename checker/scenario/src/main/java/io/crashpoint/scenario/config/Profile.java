package io.crashpoint.scenario.config;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Script;
import io.crashpoint.scenario.step.Step;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A family of scenarios, as a configuration file describes it.
 *
 * @param weight the profile's share of runs, relative to the other profiles
 * @param choices the settings that the file gives; the others have defaults
 * @param libraryChoices the library settings that the file gives
 * @param steps the script, or null if steps are generated from each run's seed
 * @param script which of {@code steps} a user wrote; a finding file also holds generated ones
 * @param scenarioSeed the seed of every run, or null if each has its own
 */
public record Profile(
    String name,
    int weight,
    SettingChoices choices,
    SortedMap<String, List<String>> libraryChoices,
    @Nullable List<Step> steps,
    Script script,
    List<Fault> faults,
    List<Mask> masks,
    @Nullable Long scenarioSeed) {
  /** The profile of a file that sets nothing. */
  static final Profile DEFAULT =
      new Profile(
          "default",
          1,
          SettingChoices.EMPTY,
          Collections.emptySortedMap(),
          null,
          Script.NONE,
          List.of(),
          List.of(),
          null);

  /**
   * Returns the choices for {@code setting}: the file's, or else the defaults for this kind of
   * scenario.
   */
  public <T> List<T> getChoices(Setting<T> setting) {
    Setting.Defaults defaults =
        isFullSize() ? Setting.Defaults.FULL_SIZE : Setting.Defaults.GENERATED;
    return choices.getChoices(setting, steps == null ? defaults : Setting.Defaults.SIMPLEST);
  }

  /**
   * Returns this profile under {@code otherName}, without its addressed faults and scenario seed.
   */
  public Profile withoutFaultsAndSeed(String otherName) {
    return new Profile(
        otherName, weight, choices, libraryChoices, steps, script, List.of(), masks, null);
  }

  Profile retainLibrarySettings(Predicate<String> nameFilter) {
    SortedMap<String, List<String>> retained = new TreeMap<>(libraryChoices);
    retained.keySet().removeIf(nameFilter.negate());
    return new Profile(name, weight, choices, retained, steps, script, faults, masks, scenarioSeed);
  }

  /** Returns whether each seed has its own steps, and no addressed fault depends on them. */
  public boolean isGenerated() {
    return steps == null && scenarioSeed == null && faults.isEmpty();
  }

  /** Returns whether the file sets the count of faults of {@code kind} to 0. */
  public boolean isFaultDisabled(FaultKind kind) {
    Setting<Long> count =
        switch (kind) {
          case POWER_LOSS, PROCESS_KILL -> FaultSettings.CRASHES;
          case EIO, ENOSPC, SHORT_WRITE -> FaultSettings.IO_ERRORS;
          case SLOW_CALL -> FaultSettings.SLOW_CALLS;
        };
    return choices.containsKey(count) && Collections.max(getChoices(count)) == 0;
  }

  public boolean isFullSize() {
    return choices.getChoices(ClusterSettings.FULL_SIZE, Setting.Defaults.SIMPLEST).contains(true);
  }
}
