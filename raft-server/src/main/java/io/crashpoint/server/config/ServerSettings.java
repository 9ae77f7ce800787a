package io.crashpoint.server.config;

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
    long traceLimitBytes) {
  public static final ServerSettings DEFAULTS =
      new ServerSettings(100, 1000, 100_000, 2048, 0, TraceEncoding.BINARY, 1L << 30);

  public ServerSettings {
    if (snapshotPaddingBytes < 0 || traceLimitBytes < 0) {
      throw new IllegalArgumentException(
          "snapshot_padding_bytes and trace_limit_bytes must not be negative");
    }
  }

  /** Throws {@link IllegalArgumentException} if the library refuses a value. */
  public RaftSettings createRaftSettings() {
    return RaftSettings.DEFAULTS
        .withTimeouts(heartbeatIntervalMillis, electionTimeoutMillis)
        .withSnapshotPolicy(snapshotIntervalEntries, retainedEntries);
  }
}
