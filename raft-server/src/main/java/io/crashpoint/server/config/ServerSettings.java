package io.crashpoint.server.config;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import io.crashpoint.raft.RaftSettings;
import io.crashpoint.trace.codec.TraceEncoding;

/**
 * The tuning parameters in {@code cluster.json}. A node reads them at each start.
 *
 * @param snapshotPaddingBytes the minimum size of a snapshot, reached with verified filler bytes
 * @param traceLimitBytes the size at which a node's trace ends; 0 turns the recorder off
 */
public record ServerSettings(
    int heartbeatIntervalMillis,
    int electionTimeoutMillis,
    long snapshotIntervalEntries,
    long retainedEntries,
    long snapshotPaddingBytes,
    TraceEncoding traceEncoding,
    long traceLimitBytes,
    int segmentBytes) {
  public static final ServerSettings DEFAULTS = createSettings(new Fields());

  /** The defaults, which the keys in the file overwrite. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Fields {
    int heartbeatIntervalMillis = 100;
    int electionTimeoutMillis = 1000;
    long snapshotIntervalEntries = 100_000;
    long retainedEntries = 2048;
    long snapshotPaddingBytes;
    TraceEncoding traceEncoding = TraceEncoding.BINARY;
    long traceLimitBytes = 1L << 30;
    int segmentBytes = RaftSettings.DEFAULTS.segmentBytes();
  }

  public ServerSettings {
    if (snapshotPaddingBytes < 0 || traceLimitBytes < 0) {
      throw new IllegalArgumentException(
          "snapshot_padding_bytes and trace_limit_bytes must not be negative");
    }
  }

  /** Creates settings with the default {@code segmentBytes}. */
  public ServerSettings(
      int heartbeatIntervalMillis,
      int electionTimeoutMillis,
      long snapshotIntervalEntries,
      long retainedEntries,
      long snapshotPaddingBytes,
      TraceEncoding traceEncoding,
      long traceLimitBytes) {
    this(
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        snapshotIntervalEntries,
        retainedEntries,
        snapshotPaddingBytes,
        traceEncoding,
        traceLimitBytes,
        RaftSettings.DEFAULTS.segmentBytes());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ServerSettings createSettings(Fields fields) {
    return new ServerSettings(
        fields.heartbeatIntervalMillis,
        fields.electionTimeoutMillis,
        fields.snapshotIntervalEntries,
        fields.retainedEntries,
        fields.snapshotPaddingBytes,
        fields.traceEncoding,
        fields.traceLimitBytes,
        fields.segmentBytes);
  }

  /** Throws {@link IllegalArgumentException} if the library refuses a value. */
  public RaftSettings createRaftSettings() {
    return RaftSettings.DEFAULTS
        .withSegmentBytes(segmentBytes)
        .withTimeouts(heartbeatIntervalMillis, electionTimeoutMillis)
        .withSnapshotPolicy(snapshotIntervalEntries, retainedEntries);
  }
}
