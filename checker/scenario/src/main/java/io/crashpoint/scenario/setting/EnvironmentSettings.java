package io.crashpoint.scenario.setting;

import static io.crashpoint.scenario.setting.ValueType.BOOLEAN;
import static io.crashpoint.scenario.setting.ValueType.PERCENT;
import static io.crashpoint.scenario.setting.ValueType.createDuration;
import static io.crashpoint.scenario.setting.ValueType.createEnum;
import static io.crashpoint.scenario.setting.ValueType.createInteger;
import static io.crashpoint.scenario.setting.ValueType.createPercent;
import static io.crashpoint.scenario.setting.ValueType.createRate;
import static io.crashpoint.scenario.setting.ValueType.createSize;

import io.crashpoint.disk.DiskModel;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The settings of the simulated disks, network, clocks and threads. */
public final class EnvironmentSettings {
  static final SettingGroup GROUP = new SettingGroup(TrafficSettings.GROUP.listSettings());

  public static final Setting<DiskModel> DISK_MODEL =
      GROUP.declareSetting(
          "disk.model",
          createEnum(DiskModel.values()),
          "linux",
          "What a power loss may do. Generated scenarios default to the models that the target claims; corrupt is drawn a quarter as often as each other.");
  public static final Setting<Long> ATOMIC_WRITE_BYTES =
      GROUP.declareSetting(
          "disk.atomic_write_bytes",
          new ValueType.Names<>(
              List.of("512", "4096"),
              List.of(512L, 4096L),
              Map.of("4kib", "4096", "4,096", "4096")),
          "512",
          "What the drive stores whole or not at all in a power loss. The model `torn` ignores it.");
  public static final Setting<Duration> DISK_LATENCY =
      GROUP.declareSetting(
          "disk.latency",
          createDuration(Durations.fromMicros(1), Duration.ofSeconds(1)),
          "1ms | 200us 2ms 10ms | 200us 1ms 3ms",
          "Typical duration of a sync.");
  public static final Setting<Long> DISK_STALL_PPM =
      GROUP.declareSetting(
          "disk.stall_percent",
          createRate(100),
          "0 | 0 0 1 4 | 0 0 1",
          "Share of background tasks that stall.");
  public static final Setting<Duration> DISK_STALL =
      GROUP.declareSetting(
          "disk.stall",
          createDuration(Durations.fromMicros(1), Duration.ofMinutes(1)),
          "100ms | 30ms 400ms | 30ms",
          "Longest stall.");
  public static final Setting<Duration> NETWORK_DELAY =
      GROUP.declareSetting(
          "network.delay",
          createDuration(Durations.fromMicros(1), Duration.ofSeconds(1)),
          "1ms | 200us 1ms 8ms | 200us 1ms",
          "Typical one-way delay.");
  public static final Setting<Long> BANDWIDTH =
      GROUP.declareSetting(
          "network.bandwidth",
          createSize(0, 1L << 40),
          "0",
          "Bytes a second in each direction of each link; 0 for no limit.");
  public static final Setting<Long> LOSS_PPM =
      GROUP.declareSetting(
          "network.loss_percent",
          createRate(90),
          "0 | 0 0 0 2 10 | 0 0 1",
          "Share of messages that are lost.");
  public static final Setting<Long> DUPLICATE_PPM =
      GROUP.declareSetting(
          "network.duplicate_percent",
          createRate(100),
          "0 | 0 0 3 15 | 0 0 2",
          "Share of messages that arrive again later.");
  public static final Setting<Long> REORDER_PPM =
      GROUP.declareSetting(
          "network.reorder_percent",
          createRate(100),
          "0 | 0 0 3 15 | 0 0 1",
          "Share of messages that later ones overtake.");
  public static final Setting<Long> CLOCK_SKEW_PERCENT =
      GROUP.declareSetting(
          "clock.skew_percent",
          createPercent(0, 50),
          "0 | 0 5 25",
          "Largest difference between a node's clock rate and true time.");
  public static final Setting<Duration> CLOCK_OFFSET =
      GROUP.declareSetting(
          "clock.offset",
          ValueType.DURATION,
          "10m",
          "Largest difference between the clocks of two nodes at the start.");
  public static final Setting<Duration> ELECTION_TIMEOUT =
      GROUP.declareSetting(
          "clock.election_timeout",
          createDuration(Duration.ofMillis(10), Duration.ofMinutes(1)),
          "200ms",
          "The library's election timeout.");
  public static final Setting<Duration> HEARTBEAT_INTERVAL =
      GROUP.declareSetting(
          "clock.heartbeat_interval",
          createDuration(Duration.ofMillis(1), Duration.ofSeconds(10)),
          "50ms",
          "The library's heartbeat interval.");
  public static final Setting<Preemption> PREEMPTION =
      GROUP.declareSetting(
          "threads.preemption",
          createEnum(Preemption.values()),
          "none | none none none random pct starve | none",
          "How running threads are preempted, if the target declares threads.");
  public static final Setting<SwitchFilter> KEPT_SWITCHES =
      GROUP.declareSetting(
          "threads.kept_switches",
          SwitchFilter.TYPE,
          "all",
          "The preemptions that take place. The shrinker writes it into a finding file.");
  public static final Setting<Long> LOOP_BUDGET =
      GROUP.declareSetting(
          "threads.loop_budget",
          createInteger(100_000_000, 1_000_000_000_000L),
          "2000000000",
          "Simple iterations within which a suspicious loop must end or repeat its state. Otherwise the run is inconclusive.");
  public static final Setting<Boolean> ENCODED_MESSAGES =
      GROUP.declareSetting(
          "network.encoded",
          BOOLEAN,
          "false | false false true | false",
          "Passes each message through the target's `PayloadCodec`, if it has one. Runs with a large size default to true.");
  public static final Setting<Long> CLOCK_ORIGIN =
      GROUP.declareSetting(
          "clock.origin_millis",
          createInteger(-1_000_000_000_000L, 4_000_000_000_000L),
          "1000000000 | 1000000000 1000000000 -300000 2147183648 4294667296 1800000000000 | 1000000000",
          "Lowest value of a monotonic clock at the start. The other defaults need the target's support.");
  public static final Setting<Boolean> FOREIGN_FILES =
      GROUP.declareSetting(
          "disk.foreign_files",
          BOOLEAN,
          "false | false false false false false false false true | false",
          "Adds `lost+found` and a hidden file to each directory of a formatted disk, if the target supports it.");
  public static final Setting<Boolean> SHORT_READS =
      GROUP.declareSetting(
          "disk.short_reads",
          BOOLEAN,
          "false | false false false false false false false true | false",
          "A read of over 512 bytes returns only half of them, as a network file system may, if the target supports it.");
  public static final Setting<Long> REPLAY_PERCENT =
      GROUP.declareSetting(
          "network.replay_percent",
          PERCENT,
          "0 | 0 0 50 | 0",
          "Share of restarts after whose recovery old messages of every kind, to and from the node, arrive again, if the target supports it.");

  public static final Setting<Long> NEW_ADDRESS_PERCENT =
      GROUP.declareSetting(
          "network.new_address_percent",
          PERCENT,
          "0 | 0 0 0 50 | 0",
          "Share of restarts after which a node with simulated sockets has a new IP address, if the target supports it.");
  public static final Setting<Boolean> BACKOFF =
      GROUP.declareSetting(
          "network.backoff",
          BOOLEAN,
          "false | false false true | false",
          "With simulated sockets, each connection resumes at its own time after a partition, as with exponential backoff.");

  private EnvironmentSettings() {}
}
