package io.crashpoint.scenario.step;

import static io.crashpoint.scenario.step.ValueType.BOOLEAN;
import static io.crashpoint.scenario.step.ValueType.MILLISECOND;
import static io.crashpoint.scenario.step.ValueType.PERCENT;
import static io.crashpoint.scenario.step.ValueType.SECOND;
import static io.crashpoint.scenario.step.ValueType.createDuration;
import static io.crashpoint.scenario.step.ValueType.createEnum;
import static io.crashpoint.scenario.step.ValueType.createInteger;
import static io.crashpoint.scenario.step.ValueType.createSize;

import io.crashpoint.disk.DiskModel;
import java.util.Arrays;
import java.util.List;

/**
 * A setting of a scenario. A profile gives each a list of choices, and a run's seed picks one.
 *
 * <p>Defaults are written "simplest | generated | full-size". Scripted scenarios use the simplest
 * value and the shrinker tries it; generated scenarios choose from the second list, and full-size
 * ones from the third. An omitted list equals the one before it.
 */
public enum Setting {
  FULL_SIZE(
      "full_size",
      BOOLEAN,
      "false",
      "Extends each generated run until it is full-size, and changes other defaults to suit."),
  VOTERS(
      "cluster.voters",
      createInteger(1, 9),
      "3 | 3 3 3 3 4 5 5 | 3 5 5",
      "Initial voters, named from A."),
  SPARES("cluster.spares", createInteger(0, 9), "2", "Further nodes that a voter change may add."),
  WRITES(
      "traffic.operations",
      createInteger(0, 10_000_000),
      "0 | 20 40 90 | 900",
      "Client operations spread over a generated scenario."),
  CLIENTS("traffic.clients", createInteger(1, 1_000), "1 | 1 3 8 | 2 4 8", "Concurrent clients."),
  READ_PERCENT(
      "traffic.read_percent",
      createInteger(0, 95),
      "0 | 0 10 30",
      "Share of operations that are linearizable reads."),
  DELETE_PERCENT(
      "traffic.delete_percent", PERCENT, "0 | 0 10", "Share of writes that delete a key."),
  COMPARE_AND_SET_PERCENT(
      "traffic.compare_and_set_percent",
      PERCENT,
      "0 | 0 20",
      "Share of writes that are compare-and-set."),
  KEYS("traffic.keys", createInteger(1, 10_000_000), "4 | 4 16 | 100 1000", "Distinct keys."),
  HOT_KEY_PERCENT(
      "traffic.hot_key_percent",
      PERCENT,
      "0 | 0 80",
      "Key skew: share of operations that go to the busiest 1% of keys."),
  VALUE_BYTES(
      "traffic.value_bytes",
      createSize(1, 1 << 20),
      "8 | 8 8 100 700 2500 | 16 100 1000",
      "Largest value; sizes are uniform up to it."),
  SNAPSHOT_BYTES(
      "snapshot.bytes",
      createSize(0, 8_000_000_000L),
      "2KB | 1KB 6KB 20KB | 20MB",
      "Size to which snapshots are padded with incompressible bytes."),
  SNAPSHOT_CHUNK_BYTES(
      "snapshot.chunk_bytes",
      createSize(64, 1 << 28),
      "1KiB | 1KiB 4KiB 64KiB | 256KiB 1MiB",
      "Largest part of a snapshot in one message."),
  SNAPSHOT_INTERVAL(
      "snapshot.interval",
      createInteger(0, 1_000_000_000),
      "0 | 0 0 7 25 | 0",
      "Entries between snapshots that a node takes unasked; 0 for none."),
  DISK_MODEL(
      "disk.model",
      createEnum(DiskModel.values()),
      "linux",
      "What a power loss may do. Generated scenarios default to linux and, if the target claims it, portable."),
  DISK_LATENCY(
      "disk.latency",
      createDuration(1, SECOND),
      "1ms | 200us 2ms 10ms | 200us 1ms 3ms",
      "Typical duration of a sync."),
  DISK_STALL_PERCENT(
      "disk.stall_percent",
      PERCENT,
      "0 | 0 0 1 4 | 0 0 1",
      "Share of background tasks that stall."),
  DISK_STALL(
      "disk.stall", createDuration(1, 60 * SECOND), "100ms | 30ms 400ms | 30ms", "Longest stall."),
  NETWORK_DELAY(
      "network.delay",
      createDuration(1, SECOND),
      "1ms | 200us 1ms 8ms | 200us 1ms",
      "Typical one-way delay."),
  LOSS_PERCENT(
      "network.loss_percent",
      createInteger(0, 90),
      "0 | 0 0 0 2 10 | 0 0 1",
      "Share of messages that are lost."),
  DUPLICATE_PERCENT(
      "network.duplicate_percent",
      PERCENT,
      "0 | 0 0 3 15 | 0 0 2",
      "Share of messages that arrive again later."),
  REORDER_PERCENT(
      "network.reorder_percent",
      PERCENT,
      "0 | 0 0 3 15 | 0 0 1",
      "Share of messages that later ones overtake."),
  CLOCK_SKEW_PERCENT(
      "clock.skew_percent",
      createInteger(0, 50),
      "0 | 0 5 25",
      "Largest difference between a node's clock rate and true time."),
  CLOCK_OFFSET(
      "clock.offset",
      ValueType.DURATION,
      "10m",
      "Largest difference between the clocks of two nodes at the start."),
  ELECTION_TIMEOUT(
      "clock.election_timeout",
      createDuration(10 * MILLISECOND, 60 * SECOND),
      "200ms",
      "The library's election timeout."),
  HEARTBEAT_INTERVAL(
      "clock.heartbeat_interval",
      createDuration(MILLISECOND, 10 * SECOND),
      "50ms",
      "The library's heartbeat interval."),
  CRASHES(
      "faults.crashes",
      createInteger(0, 1_000),
      "0 | 1 2 4 12 30 | 1 1 2",
      "Crashes, each at a uniformly drawn storage call."),
  PROCESS_KILL_PERCENT(
      "faults.process_kill_percent",
      PERCENT,
      "0 | 30",
      "Share of crashes that keep unsynced data; the rest lose power."),
  GROUP_CRASH_PERCENT(
      "faults.group_crash_percent",
      PERCENT,
      "0 | 15 | 5",
      "Share of crashes that hit a minority or all nodes at once."),
  RECOVERY_CRASH_PERCENT(
      "faults.recovery_crash_percent",
      PERCENT,
      "0 | 20 | 10",
      "Share of crashes followed by another during recovery."),
  INSTALL_CRASH_PERCENT(
      "faults.install_crash_percent",
      PERCENT,
      "0",
      "Share of provoked installs with a crash aimed at them."),
  IO_ERRORS(
      "faults.io_errors",
      createInteger(0, 1_000),
      "0 | 0 0 1 8 | 0 0 0 1",
      "Failed storage calls: EIO, ENOSPC or a short write."),
  LOST_DISK_PERCENT(
      "faults.lost_disk_percent",
      PERCENT,
      "0 | 8 | 3",
      "Share of runs in which one node returns with an empty disk, if the target supports it."),
  PARTITIONS(
      "faults.partitions",
      createInteger(0, 1_000),
      "0 | 0 1 2 | 0 1",
      "Two-way and one-way partitions."),
  PAUSES(
      "faults.pauses",
      createInteger(0, 1_000),
      "0 | 0 0 1 2 | 0 1",
      "Paused processes and stalled disks."),
  LEADER_CHANGES(
      "faults.leader_changes",
      createInteger(0, 1_000),
      "0 | 0 1 2 3 | 0 1",
      "Elections, most of which leave an uncommitted suffix behind."),
  RANDOM_STEPS(
      "faults.random_steps",
      createInteger(0, 10_000),
      "0 | 0 0 10 24 | 0",
      "Steps drawn independently of each other, which reach what the episodes do not foresee."),
  INSTALLS(
      "faults.installs",
      createInteger(0, 1_000),
      "0 | 0 1 1 2 | 1",
      "Times that a node falls behind a compacted log."),
  VOTER_CHANGES(
      "faults.voter_changes",
      createInteger(0, 1_000),
      "0 | 0 1 1 2 3 | 0 1",
      "Membership changes: add, remove, replace, overlapping and abandoned."),
  DISK_ROLLBACK_PERCENT(
      "faults.disk_rollback_percent",
      PERCENT,
      "0 | 5 | 2",
      "Share of runs in which one node returns with an older copy of its disk, if the target supports it and its peers can detect it."),
  SLOW_CALLS(
      "faults.slow_calls",
      createInteger(0, 1_000),
      "0 | 0 0 2 8 | 0",
      "Storage calls, drawn uniformly, that return only after an election.");

  private final String key;

  @SuppressWarnings("ImmutableEnumChecker") // Every ValueType is a record of immutable lists.
  private final ValueType type;

  private final String defaults;
  private final String description;

  Setting(String key, ValueType type, String defaults, String description) {
    this.key = key;
    this.type = type;
    this.defaults = defaults;
    this.description = description;
  }

  /** The kinds of scenario that have their own defaults, in the order of the lists. */
  public enum Defaults {
    SIMPLEST,
    GENERATED,
    FULL_SIZE
  }

  /** Returns the dotted path of the setting in a configuration file. */
  public String getKey() {
    return key;
  }

  public ValueType getType() {
    return type;
  }

  public String getDescription() {
    return description;
  }

  public List<Long> getDefaultChoices(Defaults kind) {
    String[] lists = defaults.split(" \\| ", -1);
    return Arrays.stream(lists[Math.min(kind.ordinal(), lists.length - 1)].split(" ", -1))
        .map(type::parse)
        .toList();
  }

  /** Returns whether only the generator of steps reads this setting. */
  public boolean isGeneratorInput() {
    return this == FULL_SIZE || this == WRITES || key.startsWith("faults.");
  }
}
