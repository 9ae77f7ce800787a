package io.crashpoint.scenario.step;

import io.crashpoint.disk.DiskModel;
import java.util.List;
import java.util.function.ToLongFunction;

/** One value for every {@link Setting}. Immutable. */
public final class Settings {
  private static final List<Setting> ALL = List.of(Setting.values());

  /** The simplest value of every setting. */
  public static final Settings SIMPLEST =
      create(setting -> setting.getDefaultChoices(Setting.Defaults.SIMPLEST).get(0));

  private final long[] values;

  private Settings(long[] values) {
    this.values = values;
  }

  public static Settings create(ToLongFunction<Setting> valueOfSetting) {
    long[] values = new long[ALL.size()];
    for (Setting setting : ALL) {
      values[setting.ordinal()] = valueOfSetting.applyAsLong(setting);
    }
    return new Settings(values);
  }

  public long getLong(Setting setting) {
    return values[setting.ordinal()];
  }

  public int getInt(Setting setting) {
    return Math.toIntExact(getLong(setting));
  }

  public DiskModel getDiskModel() {
    return DiskModel.values()[getInt(Setting.DISK_MODEL)];
  }

  public int getNodeCount() {
    return getInt(Setting.VOTERS) + getInt(Setting.SPARES);
  }

  /** Returns the {@link NodeSet} of the initial voters. */
  public long getInitialVoters() {
    return (1L << getInt(Setting.VOTERS)) - 1;
  }

  /** Returns the number of messages that carry a snapshot's padded size. */
  public long getSnapshotChunkCount() {
    return getLong(Setting.SNAPSHOT_BYTES) / getLong(Setting.SNAPSHOT_CHUNK_BYTES) + 1;
  }

  public Settings withValue(Setting setting, long value) {
    return create(other -> other == setting ? value : getLong(other));
  }

  /**
   * Returns these settings with snapshots of {@code snapshotBytes} in the same number of chunks.
   */
  public Settings withSnapshotBytes(long snapshotBytes) {
    long chunkBytes = Math.min(1 << 28, Math.max(64, snapshotBytes / getSnapshotChunkCount() + 1));
    return withValue(Setting.SNAPSHOT_BYTES, snapshotBytes)
        .withValue(Setting.SNAPSHOT_CHUNK_BYTES, chunkBytes);
  }
}
