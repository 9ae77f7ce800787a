package io.crashpoint.scenario.distribution;

import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.TrafficSettings;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ways to generate a run's steps. All but the first make a focused run: a short run with little
 * traffic. Seeds hold the ordinals.
 */
public enum Generator {
  /** Step templates in the numbers that the settings give. */
  PLAIN(0, 0, FaultSettings.RANDOM_STEPS, 0, 0),
  /** One race, which gives a short finding. */
  SINGLE_RACE(0, 0, FaultSettings.RANDOM_STEPS, 1, 1),
  /** Only races. */
  RACES(24, 14, FaultSettings.RANDOM_STEPS, 3, 5),
  /** Several rare features, each drawn independently. */
  MIXED(36, 28, FaultSettings.RANDOM_STEPS, 0, 2),
  /** One large size. It has its own generator, because it multiplies the cost of other steps. */
  LARGE_SIZE(12, 12, TrafficSettings.LARGE_SIZE_PERCENT, 1, 1),
  /** Faults that are repeated to show leaks. */
  CYCLE(10, 8, FaultSettings.CYCLE_PERCENT, 0, 0),
  /** Races that disturb one node again before it has finished with the last disturbance. */
  REPEATED_RACES(12, 22, FaultSettings.RANDOM_STEPS, 1, 2),
  /** Successive leaders that reach few followers, so that logs diverge. */
  HISTORIES(16, 90, FaultSettings.RANDOM_STEPS, 2, 4);

  /** The {@link #weight} of each generator, by ordinal. */
  public static final List<Integer> FIRST_WEIGHTS =
      Stream.of(values()).map(generator -> generator.weight).toList();

  /** Its share of the focused runs at the start of a campaign. */
  public final int weight;

  /** The base of its share once the shallow bugs are found (journal/generator-shares.md). */
  public final int lateWeight;

  /** A profile that gives this setting gets {@link #RACES} in place of this generator. */
  @SuppressWarnings("ImmutableEnumChecker") // A setting is immutable.
  public final Setting<Long> setting;

  public final int minRaceCount;
  public final int maxRaceCount;

  Generator(int weight, int lateWeight, Setting<Long> setting, int minRaceCount, int maxRaceCount) {
    this.weight = weight;
    this.lateWeight = lateWeight;
    this.setting = setting;
    this.minRaceCount = minRaceCount;
    this.maxRaceCount = maxRaceCount;
  }

  public boolean isFocused() {
    return this != PLAIN;
  }
}
