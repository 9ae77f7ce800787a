package io.crashpoint.scenario.config;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.JvmSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Script;
import io.crashpoint.scenario.step.Step;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the keys of one profile, on top of those that it inherits from the top level. */
final class ProfileReader {
  static final String LIBRARY_KEY = "library";
  static final String LIBRARY_PREFIX = LIBRARY_KEY + ".";

  private static final List<String> OWN_KEYS =
      List.of(
          "name",
          "weight",
          LIBRARY_KEY,
          "steps",
          "scripted_steps",
          "addressed_faults",
          "masks",
          "scenario_seed");
  private static final long MAX_CHUNK_COUNT = 100_000;

  /**
   * What a link must transmit in a heartbeat interval: the smallest chunk, and the headers of a few
   * messages.
   */
  private static final long MIN_BYTES_PER_HEARTBEAT = 256;

  private SettingChoices choices = SettingChoices.EMPTY;
  private final SortedMap<String, List<String>> libraryChoices = new TreeMap<>();
  private String name = Profile.DEFAULT.name();
  private int weight = Profile.DEFAULT.weight();
  private @Nullable YamlValue steps;
  private @Nullable Integer scriptedStepCount;
  private List<YamlValue> faults = List.of();
  private List<Mask> masks = List.of();
  private @Nullable Long scenarioSeed;

  /** Returns the dotted paths of all keys that a profile may hold. */
  static Stream<String> listKeys() {
    return Stream.concat(OWN_KEYS.stream(), Settings.listSettings().stream().map(Setting::getKey));
  }

  /** Reads {@code entry}, whose key is one of {@link #listKeys} or has {@link #LIBRARY_PREFIX}. */
  void readEntry(YamlValue entry) {
    if (entry.key().startsWith(LIBRARY_PREFIX)) {
      libraryChoices.put(
          entry.key().substring(LIBRARY_PREFIX.length()), entry.getChoices(YamlValue::getText));
      return;
    }
    switch (entry.key()) {
      case "name" -> name = entry.getText();
      case "weight" -> weight = entry.getValue(ValueType.createInteger(1, 1_000_000)).intValue();
      case "steps" -> steps = entry;
      case "scripted_steps" ->
          scriptedStepCount =
              entry.getValue(ValueType.createInteger(0, Integer.MAX_VALUE)).intValue();
      case "addressed_faults" -> faults = entry.getElements();
      case "masks" -> masks = entry.getElements().stream().map(ProfileReader::readMask).toList();
      case "scenario_seed" ->
          scenarioSeed = entry.getValue(ValueType.createInteger(Long.MIN_VALUE, Long.MAX_VALUE));
      default ->
          readSetting(
              entry,
              Settings.listSettings().stream()
                  .filter(candidate -> candidate.getKey().equals(entry.key()))
                  .findFirst()
                  .orElseThrow());
    }
  }

  private static Mask readMask(YamlValue element) {
    try {
      return Mask.parse(element.getText());
    } catch (IllegalArgumentException exception) {
      throw element.createError(String.valueOf(exception.getMessage()));
    }
  }

  private <T> void readSetting(YamlValue entry, Setting<T> setting) {
    choices =
        choices.withChoices(
            setting,
            setting.equals(ClusterSettings.FULL_SIZE)
                ? List.of(entry.getValue(setting.getType()))
                : entry.getChoices(choice -> choice.getValue(setting.getType())));
  }

  /** Returns the profile; errors that involve several keys are reported at {@code source}. */
  Profile buildProfile(YamlValue source) {
    Profile profile =
        new Profile(
            name,
            weight,
            choices,
            libraryChoices,
            steps == null ? null : List.of(),
            Script.NONE,
            List.of(),
            masks,
            scenarioSeed);
    if (Collections.max(profile.getChoices(ClusterSettings.SNAPSHOT_BYTES))
            / Collections.min(profile.getChoices(ClusterSettings.SNAPSHOT_CHUNK_BYTES))
        > MAX_CHUNK_COUNT) {
      throw source.createError(
          "snapshot.bytes needs more than "
              + MAX_CHUNK_COUNT
              + " chunks; raise snapshot.chunk_bytes");
    }
    Duration electionTimeout =
        Collections.min(profile.getChoices(EnvironmentSettings.ELECTION_TIMEOUT));
    if (Collections.max(profile.getChoices(EnvironmentSettings.HEARTBEAT_INTERVAL))
            .multipliedBy(2)
            .compareTo(electionTimeout)
        > 0) {
      throw source.createError(
          "clock.election_timeout must be at least twice clock.heartbeat_interval");
    }
    if (Stream.of(EnvironmentSettings.NETWORK_DELAY, EnvironmentSettings.DISK_LATENCY)
        .flatMap(setting -> profile.getChoices(setting).stream())
        .anyMatch(delay -> delay.multipliedBy(10).compareTo(electionTimeout) > 0)) {
      throw source.createError(
          "clock.election_timeout must be at least 10 times network.delay and disk.latency, or no library can keep a leader");
    }
    if (steps == null) {
      checkBandwidth(profile, source);
    }
    if (!masks.isEmpty() && (steps == null || scenarioSeed == null)) {
      throw source.createError(
          "masks belong to one scenario, so they need steps and scenario_seed; a campaign masks its frequent findings by itself");
    }
    StepReader reader =
        new StepReader(
            Collections.min(profile.getChoices(ClusterSettings.VOTERS))
                + Collections.min(profile.getChoices(ClusterSettings.SPARES)));
    List<Step> script =
        steps == null ? null : List.copyOf(reader.readSteps(steps.flattenElements()));
    return new Profile(
        name,
        weight,
        choices,
        libraryChoices,
        script,
        createScript(
            script,
            faults.stream().filter(StepReader::isOptionalFault).map(reader::readFault).toList()),
        faults.stream().map(reader::readFault).toList(),
        masks,
        scenarioSeed);
  }

  /** The generator reduces the sizes that it draws, so only given sizes can be too large. */
  private static void checkBandwidth(Profile profile, YamlValue source) {
    double bytesPerMilli =
        profile.getChoices(EnvironmentSettings.BANDWIDTH).stream()
                .filter(value -> value > 0)
                .min(Long::compare)
                .orElse(Long.MAX_VALUE)
            / 1e3;
    if (bytesPerMilli
            * Collections.min(profile.getChoices(EnvironmentSettings.HEARTBEAT_INTERVAL)).toMillis()
        < MIN_BYTES_PER_HEARTBEAT) {
      throw source.createError(
          "network.bandwidth must transmit "
              + MIN_BYTES_PER_HEARTBEAT
              + " bytes in a clock.heartbeat_interval, or no library can keep a leader");
    }
    for (Setting<Long> size :
        List.of(ClusterSettings.SNAPSHOT_CHUNK_BYTES, TrafficSettings.VALUE_BYTES)) {
      long byteCount = Collections.max(profile.getChoices(size));
      if (size == ClusterSettings.SNAPSHOT_CHUNK_BYTES) {
        byteCount =
            Math.min(
                byteCount, Collections.max(profile.getChoices(ClusterSettings.SNAPSHOT_BYTES)));
      }
      if (profile.choices().containsKey(size)
          && 2.0 * byteCount
              > bytesPerMilli
                  * Collections.min(profile.getChoices(EnvironmentSettings.ELECTION_TIMEOUT))
                      .toMillis()) {
        throw source.createError(
            "network.bandwidth must transmit "
                + size.getKey()
                + " in half of clock.election_timeout, or no library can keep a leader");
      }
    }
  }

  /**
   * Makes the steps those of a recorded run, of which none is scripted unless the file says so. A
   * finding without {@code jvm.assertions} is from a release that executed none.
   */
  void markAsFinding() {
    scriptedStepCount = 0;
    choices = choices.withChoices(JvmSettings.ASSERTIONS, List.of(false));
  }

  private Script createScript(@Nullable List<Step> script, List<Fault> optionalFaults) {
    int stepCount = script == null ? 0 : script.size();
    return scriptedStepCount == null
        ? new Script(stepCount, script != null, optionalFaults)
        : new Script(Math.min(stepCount, scriptedStepCount), false, optionalFaults);
  }
}
