package io.crashpoint.scenario.config;

import static io.crashpoint.scenario.step.ValueType.BOOLEAN;
import static io.crashpoint.scenario.step.ValueType.PERCENT;
import static io.crashpoint.scenario.step.ValueType.createEnum;
import static io.crashpoint.scenario.step.ValueType.createInteger;

import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.Quantity;
import io.crashpoint.scenario.step.ValueType;

/** A setting of a whole campaign. Options choose which runs happen, never what a run does. */
public enum Option {
  SEED("seed", createInteger(Long.MIN_VALUE, Long.MAX_VALUE), "1", "The campaign's seed."),
  RUNS(
      "runs",
      createInteger(1, CampaignConfig.OPEN_END_RUN_COUNT),
      "15000",
      "Runs in the campaign. A sweep ends when it is complete, and is incomplete if it needs more."),
  MIN_RUNS(
      "min_runs",
      createInteger(0, CampaignConfig.OPEN_END_RUN_COUNT),
      "0",
      "Without runs: the runs that a pass needs. The campaign goes on until its time limit, or ends here if it has none."),
  STRATEGY(
      "strategy", createEnum(Strategy.values()), "recovered-state", "How crash points are chosen."),
  SWEEP_NODES(
      "sweep.nodes",
      ValueType.NODES,
      "none",
      "Makes the campaign a sweep: each profile's scenario is run once for every crash point of these nodes and every class of loss."),
  SWEEP_PHASE(
      "sweep.phase",
      createEnum(PhaseFilter.values()),
      "any",
      "Limits a sweep to crash points in this phase."),
  SWEEP_RECOVERY(
      "sweep.recovery",
      BOOLEAN,
      "false",
      "After each crash of a sweep, also crashes at every point of the recovery."),
  SWEEP_SAMPLE_PERCENT(
      "sweep.sample_percent",
      createInteger(1, 100),
      "100",
      "Share of a sweep's crashes that are run. Below 100, the share is divided by n for the nth call of a kind."),
  GUIDED_PERCENT(
      "search.guided_percent",
      PERCENT,
      "25",
      "Share of runs that continue from a new recovered state; the rest use fresh seeds."),
  SWARM_PERCENT(
      "search.swarm_percent",
      PERCENT,
      "50",
      "Share of fresh small runs that switch most faults off and take a few extreme settings."),
  ENLARGED_PERCENT(
      "search.enlarged_percent",
      createInteger(0, 25),
      "0",
      "Share of runs that repeat a small run at full size; those that reached a new state go first."),
  PROBES(
      "search.probes",
      createInteger(0, 1_000_000),
      "32",
      "Recoveries that a run may probe. Large snapshots lower it: see docs/search.md."),
  MAX_FAULTS(
      "search.max_faults",
      createInteger(1, 16),
      "4",
      "Longest sequence of guided faults in one run."),
  CONTEXTS(
      "search.contexts",
      BOOLEAN,
      "true",
      "Spends probes on unseen crash contexts; false draws them uniformly."),
  EXACT_SKIPS(
      "search.exact_skips",
      BOOLEAN,
      "true",
      "Reuses a recovery whose disk image is equal in all that it read."),
  SECOND_CRASHES(
      "search.second_crashes",
      BOOLEAN,
      "true",
      "Probes also cut the power during and right after the recovery that they run."),
  CHOSEN_FAULTS(
      "search.chosen_faults",
      BOOLEAN,
      "true",
      "Some fresh runs get further crashes, I/O errors or slow calls, at calls that the search chooses as they run."),
  MIN_ROUND_SIZE(
      "search.min_round_size",
      createInteger(1, 100_000),
      "1",
      "Runs in the first rounds. Lag times this many runs can execute at once from the start."),
  MAX_ROUND_SIZE(
      "search.max_round_size",
      createInteger(1, 100_000),
      "100000",
      "Runs in a round once the campaign has grown."),
  ROUND_LAG(
      "search.round_lag",
      createInteger(1, 1_000),
      "8",
      "Round r is planned from the results of rounds up to r minus this.");

  private final String key;

  @SuppressWarnings("ImmutableEnumChecker") // Every ValueType is a record of immutable lists.
  private final ValueType<?> type;

  private final String defaultText;
  private final long defaultValue;
  private final String description;

  Option(String key, ValueType<?> type, String defaultText, String description) {
    this.key = key;
    this.type = type;
    this.defaultText = defaultText;
    this.defaultValue = encodeValue(type.parse(defaultText));
    this.description = description;
  }

  /** Returns the dotted path of the option in a configuration file. */
  public String getKey() {
    return key;
  }

  /** Returns the form in which a ledger stores {@code value}, which has an option's type. */
  public static long encodeValue(Object value) {
    if (value instanceof Boolean enabled) {
      return enabled ? 1 : 0;
    }
    if (value instanceof Enum<?> constant) {
      return constant.ordinal();
    }
    return value instanceof Nodes nodes ? nodes.encode() : (Long) value;
  }

  /** Throws {@link ConfigException} unless {@code value} encodes a value of this option. */
  public void checkEncodedValue(long value) {
    if ((type instanceof Quantity<?> quantity
            && (value < quantity.minimum() || value > quantity.maximum()))
        || (type instanceof ValueType.Names<?> names
            && (value < 0 || value >= names.names().size()))) {
      throw new ConfigException(key + ": expected " + type.describe() + ", but found " + value);
    }
  }

  public String getDefaultText() {
    return defaultText;
  }

  public ValueType<?> getType() {
    return type;
  }

  public long getDefaultValue() {
    return defaultValue;
  }

  public String getDescription() {
    return description;
  }
}
