package io.crashpoint.raft.internal;

import io.crashpoint.raft.RaftSettings;

/**
 * Decides when a leader transfers its leadership because a resource has stalled. It outlives the
 * terms, and is confined to the protocol executor.
 *
 * <p>A node cannot tell a blocked resource from one that is equally slow on every node. So each
 * transfer doubles its timeout, which ends the transfers once that exceeds the slow operation. A
 * blocked resource exceeds any timeout, since a stall's duration includes earlier terms.
 */
public final class StallDetector {
  private static final long INITIAL_ELECTION_TIMEOUTS = 10;

  /** A node that leads without a stall for this many initial timeouts forgets its transfers. */
  private static final long RESET_TIMEOUTS = 100;

  /**
   * The snapshot executor's timeout is this many times longer. It delays no commit, and its syncs
   * are large. A disk that blocks entirely also stalls the log.
   */
  private static final long SNAPSHOT_TIMEOUT_FACTOR = 6;

  private final NodeExecutors executors;
  private final long initialTimeoutMillis;
  private final long heartbeatIntervalMillis;
  private final StallTimer logTimer = new StallTimer();
  private final StallTimer snapshotTimer = new StallTimer();
  private final StallTimer applyTimer = new StallTimer();
  private long timeoutMillis;
  private long healthyMillis;
  private long nextTransferMillis = Long.MIN_VALUE;

  public StallDetector(RaftSettings settings, NodeExecutors executors) {
    this.executors = executors;
    initialTimeoutMillis = INITIAL_ELECTION_TIMEOUTS * settings.electionTimeoutMillis();
    heartbeatIntervalMillis = settings.heartbeatIntervalMillis();
    timeoutMillis = initialTimeoutMillis;
  }

  /**
   * Returns the longest stall of the log, snapshot and apply executors. A leader calls it once in
   * each heartbeat interval.
   *
   * @param finishedCallCount the calls from which the state machine has returned. One step of the
   *     apply executor makes many
   */
  public long measureStall(long timeMillis, long finishedCallCount) {
    healthyMillis += heartbeatIntervalMillis;
    if (healthyMillis >= RESET_TIMEOUTS * initialTimeoutMillis) {
      timeoutMillis = initialTimeoutMillis;
    }
    return Math.max(
        Math.max(
            measureQueue(logTimer, executors.getLogQueue(), timeMillis, 0),
            measureQueue(snapshotTimer, executors.getSnapshotQueue(), timeMillis, 0)
                / SNAPSHOT_TIMEOUT_FACTOR),
        measureQueue(applyTimer, executors.getApplyQueue(), timeMillis, finishedCallCount));
  }

  private static long measureQueue(
      StallTimer timer, TaskQueue queue, long timeMillis, long otherProgressCount) {
    long stepCount = queue.getFinishedStepCount();
    return timer.measureStall(
        timeMillis, queue.getQueuedStepCount() > stepCount, stepCount + otherProgressCount);
  }

  /** Records a stall of {@code stalledMillis}, and returns whether it requires a transfer now. */
  public boolean recordStall(long timeMillis, long stalledMillis) {
    if (stalledMillis >= initialTimeoutMillis) {
      healthyMillis = 0;
    }
    return stalledMillis >= timeoutMillis && timeMillis >= nextTransferMillis;
  }

  /** A transfer refuses proposals for an election timeout, so one that fails is repeated later. */
  public void recordFailedTransfer(long timeMillis) {
    nextTransferMillis = timeMillis + initialTimeoutMillis;
  }

  /** Records a transfer that has started a new term, or may still do so. */
  public void recordTransfer() {
    timeoutMillis += Math.min(timeoutMillis, Long.MAX_VALUE - timeoutMillis);
  }
}
