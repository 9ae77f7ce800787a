package io.crashpoint.scenario.step;

import static io.crashpoint.scenario.step.ValueType.BOOLEAN;
import static io.crashpoint.scenario.step.ValueType.PERCENT;
import static io.crashpoint.scenario.step.ValueType.createDuration;
import static io.crashpoint.scenario.step.ValueType.createEnum;
import static io.crashpoint.scenario.step.ValueType.createInteger;
import static io.crashpoint.scenario.step.ValueType.createSize;

import io.crashpoint.disk.DiskModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A setting of a scenario. A profile gives each a list of choices, and a run's seed picks one.
 *
 * <p>Defaults are written "simplest | generated | full-size". Scripted scenarios use the simplest
 * value and the shrinker tries it; generated scenarios choose from the second list, and full-size
 * ones from the third. An omitted list equals the one before it.
 *
 * <p>A new setting is one constant. A run draws its settings in the order of declaration, and a
 * seed names them by that order, so a new one needs a new seed version.
 */
public final class Setting<T> {
  /** Filled by the constructor while this class is initialized. */
  private static final List<Setting<?>> DECLARED = new ArrayList<>();

  public static final Setting<Boolean> FULL_SIZE =
      new Setting<>(
          "full_size",
          BOOLEAN,
          "false",
          "Extends each generated run until it is full-size, and changes other defaults to suit.");
  public static final Setting<Long> VOTERS =
      new Setting<>(
          "cluster.voters",
          createInteger(1, 9),
          "3 | 1 2 3 3 3 3 3 3 3 3 4 4 5 5 5 5 | 3 5 5",
          "Initial voters, named from A. The defaults below 3 need the target's support.");
  public static final Setting<Long> SPARES =
      new Setting<>(
          "cluster.spares", createInteger(0, 9), "2", "Further nodes that a voter change may add.");
  public static final Setting<Long> WRITES =
      new Setting<>(
          "traffic.operations",
          createInteger(0, 10_000_000),
          "0 | 20 40 90 | 900",
          "Client operations spread over a generated scenario.");
  public static final Setting<Long> CLIENTS =
      new Setting<>(
          "traffic.clients", createInteger(1, 1_000), "1 | 1 3 8 | 2 4 8", "Concurrent clients.");
  public static final Setting<Long> READ_PERCENT =
      new Setting<>(
          "traffic.read_percent",
          createInteger(0, 95),
          "0 | 0 10 30",
          "Share of operations that are linearizable reads.");
  public static final Setting<Long> DELETE_PERCENT =
      new Setting<>(
          "traffic.delete_percent", PERCENT, "0 | 0 10", "Share of writes that delete a key.");
  public static final Setting<Long> COMPARE_AND_SET_PERCENT =
      new Setting<>(
          "traffic.compare_and_set_percent",
          PERCENT,
          "0 | 0 20",
          "Share of writes that are compare-and-set.");
  public static final Setting<Long> KEYS =
      new Setting<>(
          "traffic.keys", createInteger(1, 10_000_000), "4 | 4 16 | 100 1000", "Distinct keys.");
  public static final Setting<Long> HOT_KEY_PERCENT =
      new Setting<>(
          "traffic.hot_key_percent",
          PERCENT,
          "0 | 0 80",
          "Key skew: share of operations that go to the busiest 1% of keys.");
  public static final Setting<Long> VALUE_BYTES =
      new Setting<>(
          "traffic.value_bytes",
          createSize(1, 1 << 28),
          "8 | 8 8 100 700 2500 | 16 100 1000",
          "Largest value; sizes are uniform up to it.");
  public static final Setting<Long> BOUNDARY_PERCENT =
      new Setting<>(
          "traffic.boundary_percent",
          PERCENT,
          "0 | 0 30 80 | 0",
          "Share of values, within `value_bytes`, whose record repeats an earlier length or ends at or next to a sector, a block or a size in the library's settings.");
  public static final Setting<Long> LARGE_SIZE_PERCENT =
      new Setting<>(
          "traffic.large_size_percent",
          PERCENT,
          "0 | 8 | 0",
          "Share of runs with one heavy-tailed size or count, up to the target's declared limits: see [sizes](sizes.md).");
  public static final Setting<Long> LOAD_PERCENT =
      new Setting<>(
          "traffic.load_percent",
          PERCENT,
          "0 | 4 | 0",
          "Share of the other runs that end with `settle_under_load`, if the target supports it.");
  public static final Setting<Long> SNAPSHOT_BYTES =
      new Setting<>(
          "snapshot.bytes",
          createSize(0, 8_000_000_000L),
          "2KB | 1KB 6KB 20KB | 20MB",
          "Size to which snapshots are padded with incompressible bytes.");
  public static final Setting<Long> SNAPSHOT_CHUNK_BYTES =
      new Setting<>(
          "snapshot.chunk_bytes",
          createSize(64, 1 << 28),
          "1KiB | 1KiB 4KiB 64KiB | 256KiB 1MiB",
          "Largest part of a snapshot in one message.");
  public static final Setting<Long> SNAPSHOT_INTERVAL =
      new Setting<>(
          "snapshot.interval",
          createInteger(0, 1_000_000_000),
          "0 | 0 0 7 25 | 0",
          "Entries between snapshots that a node takes unasked; 0 for none.");
  public static final Setting<DiskModel> DISK_MODEL =
      new Setting<>(
          "disk.model",
          createEnum(DiskModel.values()),
          "linux",
          "What a power loss may do. Generated scenarios default to the models that the target claims; corrupt is drawn a quarter as often as each other.");
  public static final Setting<Duration> DISK_LATENCY =
      new Setting<>(
          "disk.latency",
          createDuration(Durations.fromMicros(1), Duration.ofSeconds(1)),
          "1ms | 200us 2ms 10ms | 200us 1ms 3ms",
          "Typical duration of a sync.");
  public static final Setting<Long> DISK_STALL_PERCENT =
      new Setting<>(
          "disk.stall_percent",
          PERCENT,
          "0 | 0 0 1 4 | 0 0 1",
          "Share of background tasks that stall.");
  public static final Setting<Duration> DISK_STALL =
      new Setting<>(
          "disk.stall",
          createDuration(Durations.fromMicros(1), Duration.ofMinutes(1)),
          "100ms | 30ms 400ms | 30ms",
          "Longest stall.");
  public static final Setting<Duration> NETWORK_DELAY =
      new Setting<>(
          "network.delay",
          createDuration(Durations.fromMicros(1), Duration.ofSeconds(1)),
          "1ms | 200us 1ms 8ms | 200us 1ms",
          "Typical one-way delay.");
  public static final Setting<Long> BANDWIDTH =
      new Setting<>(
          "network.bandwidth",
          createSize(0, 1L << 40),
          "0",
          "Bytes a second in each direction of each link; 0 for no limit.");
  public static final Setting<Long> LOSS_PERCENT =
      new Setting<>(
          "network.loss_percent",
          createInteger(0, 90),
          "0 | 0 0 0 2 10 | 0 0 1",
          "Share of messages that are lost.");
  public static final Setting<Long> DUPLICATE_PERCENT =
      new Setting<>(
          "network.duplicate_percent",
          PERCENT,
          "0 | 0 0 3 15 | 0 0 2",
          "Share of messages that arrive again later.");
  public static final Setting<Long> REORDER_PERCENT =
      new Setting<>(
          "network.reorder_percent",
          PERCENT,
          "0 | 0 0 3 15 | 0 0 1",
          "Share of messages that later ones overtake.");
  public static final Setting<Long> CLOCK_SKEW_PERCENT =
      new Setting<>(
          "clock.skew_percent",
          createInteger(0, 50),
          "0 | 0 5 25",
          "Largest difference between a node's clock rate and true time.");
  public static final Setting<Duration> CLOCK_OFFSET =
      new Setting<>(
          "clock.offset",
          ValueType.DURATION,
          "10m",
          "Largest difference between the clocks of two nodes at the start.");
  public static final Setting<Duration> ELECTION_TIMEOUT =
      new Setting<>(
          "clock.election_timeout",
          createDuration(Duration.ofMillis(10), Duration.ofMinutes(1)),
          "200ms",
          "The library's election timeout.");
  public static final Setting<Duration> HEARTBEAT_INTERVAL =
      new Setting<>(
          "clock.heartbeat_interval",
          createDuration(Duration.ofMillis(1), Duration.ofSeconds(10)),
          "50ms",
          "The library's heartbeat interval.");
  public static final Setting<Long> CRASHES =
      new Setting<>(
          "faults.crashes",
          createInteger(0, 1_000),
          "0 | 1 2 4 12 30 | 1 1 2",
          "Crashes, each at a uniformly drawn storage call.");
  public static final Setting<Long> PROCESS_KILL_PERCENT =
      new Setting<>(
          "faults.process_kill_percent",
          PERCENT,
          "0 | 30",
          "Share of crashes that keep unsynced data; the rest lose power.");
  public static final Setting<Long> GROUP_CRASH_PERCENT =
      new Setting<>(
          "faults.group_crash_percent",
          PERCENT,
          "0 | 15 | 5",
          "Share of crashes that hit a minority or all nodes at once.");
  public static final Setting<Long> RECOVERY_CRASH_PERCENT =
      new Setting<>(
          "faults.recovery_crash_percent",
          PERCENT,
          "0 | 20 | 10",
          "Share of crashes followed by another during recovery.");
  public static final Setting<Long> INSTALL_CRASH_PERCENT =
      new Setting<>(
          "faults.install_crash_percent",
          PERCENT,
          "0",
          "Share of provoked installs with a crash aimed at them.");
  public static final Setting<Long> IO_ERRORS =
      new Setting<>(
          "faults.io_errors",
          createInteger(0, 1_000),
          "0 | 0 0 1 8 | 0 0 0 1",
          "Failed storage calls: EIO, ENOSPC or a short write.");
  public static final Setting<Long> LOST_DISK_PERCENT =
      new Setting<>(
          "faults.lost_disk_percent",
          PERCENT,
          "0 | 8 | 3",
          "Share of runs in which one node returns with an empty disk, if the target supports it.");
  public static final Setting<Long> PARTITIONS =
      new Setting<>(
          "faults.partitions",
          createInteger(0, 1_000),
          "0 | 0 1 2 | 0 1",
          "Two-way and one-way partitions.");
  public static final Setting<Long> PAUSES =
      new Setting<>(
          "faults.pauses",
          createInteger(0, 1_000),
          "0 | 0 0 1 2 | 0 1",
          "Paused processes and stalled disks.");
  public static final Setting<Long> LEADER_CHANGES =
      new Setting<>(
          "faults.leader_changes",
          createInteger(0, 1_000),
          "0 | 0 1 2 3 | 0 1",
          "Elections, most of which leave an uncommitted suffix behind.");
  public static final Setting<Long> RANDOM_STEPS =
      new Setting<>(
          "faults.random_steps",
          createInteger(0, 10_000),
          "0 | 0 0 10 24 | 0",
          "Steps drawn independently of each other, which reach what the step templates do not foresee.");
  public static final Setting<Long> INSTALLS =
      new Setting<>(
          "faults.installs",
          createInteger(0, 1_000),
          "0 | 0 1 1 2 | 1",
          "Times that a node falls behind a compacted log.");
  public static final Setting<Long> VOTER_CHANGES =
      new Setting<>(
          "faults.voter_changes",
          createInteger(0, 1_000),
          "0 | 0 1 1 2 3 | 0 1",
          "Membership changes: add, remove, replace, overlapping and abandoned.");
  public static final Setting<Long> DISK_ROLLBACK_PERCENT =
      new Setting<>(
          "faults.disk_rollback_percent",
          PERCENT,
          "0 | 8 | 2",
          "Share of runs in which one node returns with an older copy of its disk, if the target supports it.");
  public static final Setting<Long> SLOW_CALLS =
      new Setting<>(
          "faults.slow_calls",
          createInteger(0, 1_000),
          "0 | 0 0 2 8 | 0",
          "Storage calls, drawn uniformly, that return only after an election.");

  public static final Setting<Long> CLEAN_STOPS =
      new Setting<>(
          "faults.clean_stops",
          createInteger(0, 1_000),
          "0 | 0 0 0 1 | 0",
          "Clean stops, some with a crash during or after them, if the target supports them.");

  public static final Setting<Long> RECONFIGURATIONS =
      new Setting<>(
          "faults.reconfigurations",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 1 | 0",
          "Restarts with other values of the settings that the target declares as changeable.");

  public static final Setting<Long> REJOIN_PERCENT =
      new Setting<>(
          "faults.rejoin_percent",
          PERCENT,
          "0 | 3 | 0",
          "Share of runs in which a voter is removed, wiped and added again, if the target supports it.");

  public static final Setting<Long> CLOCK_JUMPS =
      new Setting<>(
          "faults.clock_jumps",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 0 0 1 | 0",
          "Jumps of a wall clock, if the target supports them.");

  public static final Setting<Long> STATE_MACHINE_ERRORS =
      new Setting<>(
          "faults.state_machine_errors",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 0 0 2 | 0",
          "Exceptions from the state machine, if the target supports them.");

  public static final Setting<Long> IDLE_PERCENT =
      new Setting<>(
          "faults.idle_percent",
          PERCENT,
          "0 | 2 | 0",
          "Share of runs with a period of 10 to 640 election timeouts without client operations.");

  public static final Setting<Long> RESOURCE_LIMITS =
      new Setting<>(
          "faults.resource_limits",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 1 | 0",
          "Periods in which a disk is full or no descriptor is free, if the target handles I/O errors.");

  public static final Setting<Long> CYCLE_PERCENT =
      new Setting<>(
          "faults.cycle_percent",
          PERCENT,
          "0 | 6 | 0",
          "Share of runs that repeat a fault cycle, for a long history and to find resource leaks.");

  public static final Setting<Long> UPGRADE_FROM =
      new Setting<>(
          "cluster.upgrade_from",
          createInteger(0, 100),
          "0",
          "The number of the `--upgrade-from` build on which nodes start, or 0. Generated scenarios default to each of them in half of the runs.");

  public static final Setting<Preemption> PREEMPTION =
      new Setting<>(
          "threads.preemption",
          createEnum(Preemption.values()),
          "none | none none none random pct starve | none",
          "How running threads are preempted, if the target declares threads.");

  public static final Setting<SwitchFilter> KEPT_SWITCHES =
      new Setting<>(
          "threads.kept_switches",
          SwitchFilter.TYPE,
          "all",
          "The preemptions that take place. The shrinker writes it into a finding file.");

  public static final Setting<Boolean> ENCODED_MESSAGES =
      new Setting<>(
          "network.encoded",
          BOOLEAN,
          "false | false false true | false",
          "Passes each message through the target's `PayloadCodec`, if it has one. Runs with a large size default to true.");

  public static final Setting<Long> DEGENERATE_PERCENT =
      new Setting<>(
          "traffic.degenerate_percent",
          PERCENT,
          "0 | 0 0 0 0 10 60 | 0",
          "Share of commands that are empty, one repeated byte, a copy of the previous one, or that empty the state, if the target supports them.");

  public static final Setting<Long> CLOCK_ORIGIN =
      new Setting<>(
          "clock.origin_millis",
          createInteger(-1_000_000_000_000L, 4_000_000_000_000L),
          "1000000000 | 1000000000 1000000000 -300000 2147183648 4294667296 1800000000000 | 1000000000",
          "Lowest value of a monotonic clock at the start. The other defaults need the target's support.");

  public static final Setting<Long> LEARNER_CHANGES =
      new Setting<>(
          "faults.learner_changes",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 0 0 1 | 0",
          "Times that a spare joins as a learner, if the target supports it. It then lags, restarts, is promoted or leaves.");

  public static final Setting<Long> MAJORITY_PERCENT =
      new Setting<>(
          "faults.majority_percent",
          PERCENT,
          "0 | 20 | 0",
          "Share of runs that end with `settle_majority`, if the target supports it.");

  public static final Setting<Long> STEADY_STATE_PERCENT =
      new Setting<>(
          "faults.steady_state_percent",
          PERCENT,
          "0 | 5 | 0",
          "Share of runs that end with `check_steady_state`, if the target supports it.");

  public static final Setting<Boolean> FOREIGN_FILES =
      new Setting<>(
          "disk.foreign_files",
          BOOLEAN,
          "false | false false false false false false false true | false",
          "Adds `lost+found` and a hidden file to each directory of a formatted disk, if the target supports it.");

  public static final Setting<Boolean> SHORT_READS =
      new Setting<>(
          "disk.short_reads",
          BOOLEAN,
          "false | false false false false false false false true | false",
          "A read of over 512 bytes returns only half of them, as a network file system may, if the target supports it.");

  public static final Setting<Long> REPLAY_PERCENT =
      new Setting<>(
          "network.replay_percent",
          PERCENT,
          "0 | 0 0 50 | 0",
          "Share of restarts after whose recovery old messages of every kind, to and from the node, arrive again, if the target supports it.");

  private final int index;
  private final String key;
  private final ValueType<T> type;
  private final List<List<T>> defaults;
  private final String description;

  private Setting(String key, ValueType<T> type, String defaults, String description) {
    this.key = key;
    this.type = type;
    this.defaults =
        Arrays.stream(defaults.split(" \\| ", -1))
            .map(choices -> Arrays.stream(choices.split(" ", -1)).map(type::parse).toList())
            .toList();
    this.description = description;
    index = DECLARED.size();
    DECLARED.add(this);
  }

  /** The kinds of scenario that have their own defaults. */
  public enum Defaults {
    SIMPLEST,
    GENERATED,
    FULL_SIZE
  }

  /** Returns every setting, in the order of declaration. */
  public static List<Setting<?>> listSettings() {
    return Collections.unmodifiableList(DECLARED);
  }

  /** Returns the dotted path of the setting in a configuration file. */
  public String getKey() {
    return key;
  }

  public ValueType<T> getType() {
    return type;
  }

  public String getDescription() {
    return description;
  }

  public List<T> getDefaultChoices(Defaults kind) {
    return switch (kind) {
      case SIMPLEST -> defaults.get(0);
      case GENERATED -> defaults.get(Math.min(1, defaults.size() - 1));
      case FULL_SIZE -> defaults.get(defaults.size() - 1);
    };
  }

  /** Returns whether only the generator of steps reads this setting. */
  public boolean isGeneratorInput() {
    return this == FULL_SIZE
        || this == WRITES
        || this == LARGE_SIZE_PERCENT
        || this == LOAD_PERCENT
        || key.startsWith("faults.");
  }

  /** Returns the index of this setting in {@link #listSettings}. */
  int getIndex() {
    return index;
  }

  @Override
  public String toString() {
    return key;
  }
}
