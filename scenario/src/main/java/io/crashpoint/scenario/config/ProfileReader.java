package io.crashpoint.scenario.config;

import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.ValueType;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the keys of one profile, on top of those that it inherits from the top level. */
final class ProfileReader {
  private static final List<String> OWN_KEYS =
      List.of("name", "weight", "library", "steps", "addressed_faults", "scenario_seed");
  private static final long MAX_CHUNK_COUNT = 100_000;

  private final SortedMap<Setting, List<Long>> choices = new TreeMap<>();
  private final SortedMap<String, List<String>> libraryChoices = new TreeMap<>();
  private String name = Profile.DEFAULT.name();
  private int weight = Profile.DEFAULT.weight();
  private @Nullable YamlValue steps;
  private List<YamlValue> faults = List.of();
  private @Nullable Long scenarioSeed;

  /** Returns the dotted paths of all keys that a profile may hold. */
  static Stream<String> listKeys() {
    return Stream.concat(OWN_KEYS.stream(), Arrays.stream(Setting.values()).map(Setting::getKey));
  }

  /** Reads {@code entry}, whose key is one of {@link #listKeys}. */
  void readEntry(YamlValue entry) {
    switch (entry.key()) {
      case "name" -> name = entry.getText();
      case "weight" -> weight = (int) entry.getValue(ValueType.createInteger(1, 1_000_000));
      case "library" ->
          entry
              .getEntries("")
              .forEach(
                  setting ->
                      libraryChoices.put(setting.key(), setting.getChoices(YamlValue::getText)));
      case "steps" -> steps = entry;
      case "addressed_faults" -> faults = entry.getElements();
      case "scenario_seed" -> scenarioSeed = entry.getValue(Option.SEED.getType());
      default -> {
        Setting setting =
            Arrays.stream(Setting.values())
                .filter(candidate -> candidate.getKey().equals(entry.key()))
                .findFirst()
                .orElseThrow();
        choices.put(
            setting,
            setting == Setting.FULL_SIZE
                ? List.of(entry.getValue(setting.getType()))
                : entry.getChoices(choice -> choice.getValue(setting.getType())));
      }
    }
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
            List.of(),
            scenarioSeed);
    ToLongFunction<Setting> minimum = setting -> Collections.min(profile.getChoices(setting));
    ToLongFunction<Setting> maximum = setting -> Collections.max(profile.getChoices(setting));
    if (maximum.applyAsLong(Setting.SNAPSHOT_BYTES)
            / minimum.applyAsLong(Setting.SNAPSHOT_CHUNK_BYTES)
        > MAX_CHUNK_COUNT) {
      throw source.createError(
          "snapshot.bytes needs more than "
              + MAX_CHUNK_COUNT
              + " chunks; raise snapshot.chunk_bytes");
    }
    if (2 * maximum.applyAsLong(Setting.HEARTBEAT_INTERVAL)
        > minimum.applyAsLong(Setting.ELECTION_TIMEOUT)) {
      throw source.createError(
          "clock.election_timeout must be at least twice clock.heartbeat_interval");
    }
    if (10
            * Math.max(
                maximum.applyAsLong(Setting.NETWORK_DELAY),
                maximum.applyAsLong(Setting.DISK_LATENCY))
        > minimum.applyAsLong(Setting.ELECTION_TIMEOUT)) {
      throw source.createError(
          "clock.election_timeout must be at least 10 times network.delay and disk.latency, or no library can keep a leader");
    }
    StepReader reader =
        new StepReader(minimum.applyAsLong(Setting.VOTERS) + minimum.applyAsLong(Setting.SPARES));
    List<Step> script =
        steps == null
            ? null
            : steps.getElements().stream()
                .flatMap(element -> element.getElements().stream())
                .map(reader::readStep)
                .toList();
    return new Profile(
        name,
        weight,
        choices,
        libraryChoices,
        script,
        faults.stream().map(reader::readFault).toList(),
        scenarioSeed);
  }
}
