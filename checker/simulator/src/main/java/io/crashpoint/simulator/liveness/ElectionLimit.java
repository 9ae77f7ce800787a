package io.crashpoint.simulator.liveness;

/**
 * Ends a wait in which leaders change without end. The part of a timeout that grows with a run's
 * operations is for one leader to work through them, which none of these does. It is also the most
 * expensive part, since a library may scan a log segment of each earlier term at each election. See
 * journal/long-tail.md.
 */
final class ElectionLimit {
  /** Over three times as many as the election timeouts of a small run's whole wait. */
  static final int MAX_ELECTION_COUNT = 1_000;

  private final long minDurationMicros;
  private long progressMicros;
  private long progressElectionCount;
  private long countSinceProgress;
  private boolean reached;

  /** The limit holds only after {@code minDurationMicros} without progress. */
  ElectionLimit(long minDurationMicros, long nowMicros, long electionCount) {
    this.minDurationMicros = minDurationMicros;
    addSample(nowMicros, electionCount, true);
  }

  /** {@code progressed} says whether a node has progressed since the last sample. */
  void addSample(long nowMicros, long electionCount, boolean progressed) {
    if (progressed) {
      progressMicros = nowMicros;
      progressElectionCount = electionCount;
    }
    countSinceProgress = electionCount - progressElectionCount;
    reached =
        countSinceProgress >= MAX_ELECTION_COUNT && nowMicros - progressMicros >= minDurationMicros;
  }

  boolean isHalfReached() {
    return 2 * countSinceProgress >= MAX_ELECTION_COUNT;
  }

  boolean isReached() {
    return reached;
  }
}
