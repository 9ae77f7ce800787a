package io.crashpoint.scenario.setting;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.SizeLimits;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One value for every {@link Setting}. Immutable. */
public final class Settings {
  /** The simplest value of every setting. */
  public static final Settings SIMPLEST =
      create(setting -> setting.getDefaultChoices(Setting.Defaults.SIMPLEST).get(0));

  /** The smallest snapshot of a full-size run. */
  public static final long FULL_SIZE_SNAPSHOT_BYTES = 20_000_000;

  /** Larger values are charged to {@link #VALUE_BUDGET_BYTES}. */
  public static final long SMALL_VALUE_BYTES = 4096;

  /** Bounds the large values of one generated run, of which every node keeps several copies. */
  public static final long VALUE_BUDGET_BYTES = 48 << 20;

  private static final int MAX_CHUNK_BYTES = 1 << 28;

  private final Object[] values;

  /** The integers, and the durations in microseconds, unboxed: each simulated task reads some. */
  private final long[] numbers;

  /**
   * What distinguishes a restored cluster, or a created group, from the first one of its run.
   *
   * @param voters the {@link NodeSet} of its initial voters
   */
  public record Restore(int clusterNumber, long voters) {}

  private final @Nullable Restore restore;

  private Settings(Object[] values, @Nullable Restore restore) {
    this.values = values;
    this.restore = restore;
    numbers = new long[values.length];
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof Long number) {
        numbers[index] = number;
      } else if (values[index] instanceof Duration duration) {
        numbers[index] = Durations.toMicros(duration);
      }
    }
  }

  /** Returns every setting, in the order of declaration. */
  public static List<Setting<?>> listSettings() {
    return JvmSettings.GROUP.listSettings();
  }

  /** Calls {@code valueOfSetting} for each setting in order; it returns a value of that type. */
  public static Settings create(Function<Setting<?>, Object> valueOfSetting) {
    return new Settings(listSettings().stream().map(valueOfSetting).toArray(), null);
  }

  @SuppressWarnings("unchecked") // See create.
  public <T> T getValue(Setting<T> setting) {
    return (T) values[setting.getIndex()];
  }

  public long getLong(Setting<Long> setting) {
    return numbers[setting.getIndex()];
  }

  public int getInt(Setting<Long> setting) {
    return Math.toIntExact(getLong(setting));
  }

  public long getMicros(Setting<Duration> setting) {
    return numbers[setting.getIndex()];
  }

  /** Returns the value of {@code setting} as a configuration file spells it. */
  public <T> String formatValue(Setting<T> setting) {
    return setting.getType().format(getValue(setting));
  }

  public DiskModel getDiskModel() {
    return getValue(EnvironmentSettings.DISK_MODEL);
  }

  /** Returns the model of a crash of {@code kind}: only a power loss loses unsynced data. */
  public DiskModel getDiskModel(FaultKind kind) {
    return kind == FaultKind.POWER_LOSS ? getDiskModel() : DiskModel.PROCESS;
  }

  /** Returns whether each node runs a host of groups, and not one replica. */
  public boolean hasSeveralGroups() {
    return getLong(ClusterSettings.GROUPS) > 1;
  }

  public int getNodeCount() {
    return getInt(ClusterSettings.VOTERS) + getInt(ClusterSettings.SPARES);
  }

  /** Returns the {@link NodeSet} of the initial voters. */
  public long getInitialVoters() {
    return restore == null ? (1L << getInt(ClusterSettings.VOTERS)) - 1 : restore.voters();
  }

  /** Returns how many restores precede the cluster that has these settings. */
  public int getClusterNumber() {
    return restore == null ? 0 : restore.clusterNumber();
  }

  public @Nullable Restore getRestore() {
    return restore;
  }

  /** Returns the settings of a restored cluster. No file or seed stores {@code otherRestore}. */
  public Settings withRestore(@Nullable Restore otherRestore) {
    return new Settings(values, otherRestore);
  }

  /** Returns the number of messages that carry a snapshot's padded size. */
  public long getSnapshotChunkCount() {
    return getLong(ClusterSettings.SNAPSHOT_BYTES) / getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES)
        + 1;
  }

  /** Returns what a node is told of these settings and of the {@code library}'s. */
  public NodeSettings createNodeSettings(SortedMap<String, String> library) {
    return new NodeSettings(
        getValue(EnvironmentSettings.ELECTION_TIMEOUT).toMillis(),
        getValue(EnvironmentSettings.HEARTBEAT_INTERVAL).toMillis(),
        getInt(ClusterSettings.SNAPSHOT_CHUNK_BYTES),
        getInt(ClusterSettings.SNAPSHOT_INTERVAL),
        library);
  }

  public <T> Settings withValue(Setting<T> setting, T value) {
    Object[] changed = values.clone();
    changed[setting.getIndex()] = value;
    return new Settings(changed, restore);
  }

  /**
   * Returns these settings with snapshots of {@code snapshotBytes} in the same number of chunks,
   * none of which takes longer to transmit.
   */
  public Settings withSnapshotBytes(long snapshotBytes) {
    return withSnapshotBytes(snapshotBytes, SizeLimits.UNDECLARED);
  }

  /** Does the same, but with more chunks where one would exceed {@code limits}. */
  public Settings withSnapshotBytes(long snapshotBytes, SizeLimits limits) {
    long maxChunkBytes =
        limits.maxChunkBytes() == 0
            ? MAX_CHUNK_BYTES
            : Math.min(MAX_CHUNK_BYTES, limits.maxChunkBytes());
    long chunkBytes =
        Math.min(maxChunkBytes, Math.max(64, snapshotBytes / getSnapshotChunkCount() + 1));
    long growth = (chunkBytes - 1) / getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES) + 1;
    return withValue(ClusterSettings.SNAPSHOT_BYTES, snapshotBytes)
        .withValue(ClusterSettings.SNAPSHOT_CHUNK_BYTES, chunkBytes)
        .withValue(
            EnvironmentSettings.BANDWIDTH,
            Math.min(1L << 40, getLong(EnvironmentSettings.BANDWIDTH) * growth));
  }
}
