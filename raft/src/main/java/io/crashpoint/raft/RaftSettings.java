package io.crashpoint.raft;

/**
 * Tuning parameters. They may differ between nodes and between starts.
 *
 * @param segmentBytes the size at which the log starts a new segment file
 * @param snapshotChunkBytes the size of a snapshot's checksummed blocks and transfer chunks
 * @param snapshotIntervalEntries committed entries between automatic snapshots; 0 disables them
 * @param retainedEntries entries kept behind a snapshot for lagging peers
 * @param maxBatchEntries entries in one append request
 * @param pipelineDepth unacknowledged append requests for one peer
 * @param heartbeatIntervalMillis the period of a leader's heartbeats
 * @param electionTimeoutMillis the minimum election timeout; the maximum is twice as long
 * @param catchUpTimeoutMillis how long a voter change waits without progress of its new voters
 *     before it is abandoned
 * @param preVote whether a node polls the voters before it increments its term. After a start it
 *     does so in any case, until it has heard from a leader or a quorum
 * @param maxBacklogBytes the limit of each of: the entries kept behind a snapshot, the entries that
 *     wait for their commit or for the state machine, and the pending queries
 */
public record RaftSettings(
    int segmentBytes,
    int snapshotChunkBytes,
    long snapshotIntervalEntries,
    long retainedEntries,
    int maxBatchEntries,
    int pipelineDepth,
    int heartbeatIntervalMillis,
    int electionTimeoutMillis,
    long catchUpTimeoutMillis,
    boolean preVote,
    long maxBacklogBytes) {
  public static final int MAX_CHUNK_BYTES = 16 << 20;

  private static final long DEFAULT_MAX_BACKLOG_BYTES = 64 << 20;
  public static final RaftSettings DEFAULTS =
      new RaftSettings(8 << 20, 1 << 20, 100_000, 10_000, 256, 16, 100, 1000, 60_000, true);

  public RaftSettings {
    requireRange("segmentBytes", segmentBytes, 1, 1 << 30);
    requireRange("snapshotChunkBytes", snapshotChunkBytes, 1, MAX_CHUNK_BYTES);
    requireRange("snapshotIntervalEntries", snapshotIntervalEntries, 0, Integer.MAX_VALUE);
    requireRange("retainedEntries", retainedEntries, 0, Integer.MAX_VALUE);
    requireRange("maxBatchEntries", maxBatchEntries, 1, 1 << 16);
    requireRange("pipelineDepth", pipelineDepth, 1, 1 << 12);
    requireRange("heartbeatIntervalMillis", heartbeatIntervalMillis, 1, 1 << 29);
    requireRange(
        "electionTimeoutMillis", electionTimeoutMillis, heartbeatIntervalMillis + 1L, 1 << 30);
    requireRange("catchUpTimeoutMillis", catchUpTimeoutMillis, 1, Integer.MAX_VALUE);
    requireRange("maxBacklogBytes", maxBacklogBytes, 1, 1L << 40);
  }

  /** Creates settings with the default {@code maxBacklogBytes}. */
  public RaftSettings(
      int segmentBytes,
      int snapshotChunkBytes,
      long snapshotIntervalEntries,
      long retainedEntries,
      int maxBatchEntries,
      int pipelineDepth,
      int heartbeatIntervalMillis,
      int electionTimeoutMillis,
      long catchUpTimeoutMillis,
      boolean preVote) {
    this(
        segmentBytes,
        snapshotChunkBytes,
        snapshotIntervalEntries,
        retainedEntries,
        maxBatchEntries,
        pipelineDepth,
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        catchUpTimeoutMillis,
        preVote,
        DEFAULT_MAX_BACKLOG_BYTES);
  }

  public RaftSettings withMaxBacklogBytes(long maxBacklogBytes) {
    return new RaftSettings(
        segmentBytes,
        snapshotChunkBytes,
        snapshotIntervalEntries,
        retainedEntries,
        maxBatchEntries,
        pipelineDepth,
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        catchUpTimeoutMillis,
        preVote,
        maxBacklogBytes);
  }

  public RaftSettings withSegmentBytes(int segmentBytes) {
    return new RaftSettings(
        segmentBytes,
        snapshotChunkBytes,
        snapshotIntervalEntries,
        retainedEntries,
        maxBatchEntries,
        pipelineDepth,
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        catchUpTimeoutMillis,
        preVote,
        maxBacklogBytes);
  }

  public RaftSettings withSnapshotPolicy(long snapshotIntervalEntries, long retainedEntries) {
    return new RaftSettings(
        segmentBytes,
        snapshotChunkBytes,
        snapshotIntervalEntries,
        retainedEntries,
        maxBatchEntries,
        pipelineDepth,
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        catchUpTimeoutMillis,
        preVote,
        maxBacklogBytes);
  }

  public RaftSettings withTimeouts(int heartbeatIntervalMillis, int electionTimeoutMillis) {
    return new RaftSettings(
        segmentBytes,
        snapshotChunkBytes,
        snapshotIntervalEntries,
        retainedEntries,
        maxBatchEntries,
        pipelineDepth,
        heartbeatIntervalMillis,
        electionTimeoutMillis,
        catchUpTimeoutMillis,
        preVote,
        maxBacklogBytes);
  }

  private static void requireRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " is " + value + ", expected " + minimum + " to " + maximum);
    }
  }
}
