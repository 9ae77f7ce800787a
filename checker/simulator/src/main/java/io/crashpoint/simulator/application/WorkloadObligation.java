package io.crashpoint.simulator.application;

import io.crashpoint.simulator.application.Observation.InvariantViolated;
import io.crashpoint.simulator.application.Observation.Operation;
import io.crashpoint.simulator.application.Observation.RestoreStarted;
import io.crashpoint.simulator.application.Observation.StateReached;
import org.jspecify.annotations.Nullable;

/**
 * What the workload's state on one disk must satisfy at one instant. It judges the observations of
 * a node and of a probe alike.
 *
 * <p>A state equals the replay. A state that is durable by itself also recovers what it has
 * flushed, because the log may no longer hold those commands.
 *
 * @param history it grows until the run ends; null if the state is not judged
 * @param highestFlushedIndex the highest index of any flush on this disk. A state that needs a
 *     snapshot at or below it has lost that flush
 * @param flushedIndex that of the last flush on this disk; 0 if a restore has begun since
 */
public record WorkloadObligation(
    @Nullable ReplayHistory history, long highestFlushedIndex, long flushedIndex) {

  /** That of a run without a workload, or with damaged data, which no workload claims to detect. */
  public static final WorkloadObligation NONE = new WorkloadObligation(null, 0, 0);

  /** Returns what remains once a restore has begun. The library then holds that snapshot. */
  public WorkloadObligation withoutFlush() {
    return new WorkloadObligation(history, highestFlushedIndex, 0);
  }

  /** Returns how {@code observation} breaks this obligation, or null. */
  public @Nullable WorkloadProblem findProblem(Observation observation) {
    if (history == null) {
      return null;
    } else if (observation instanceof StateReached state) {
      WorkloadProblem difference = history.findDifference(state);
      return difference == null
              && state.operation() == Operation.OPEN
              && state.appliedIndex() < flushedIndex
          ? describeLostFlush(state.appliedIndex(), flushedIndex)
          : difference;
    } else if (observation instanceof RestoreStarted restore
        && restore.coveredIndex() <= highestFlushedIndex) {
      return describeLostFlush(restore.appliedIndex(), restore.coveredIndex());
    } else if (observation instanceof InvariantViolated violated) {
      return WorkloadProblem.createFailedAssertion("an invariant of the state", violated.error());
    }
    return null;
  }

  private static WorkloadProblem describeLostFlush(long appliedIndex, long requiredIndex) {
    return WorkloadProblem.createDivergence(
        "after open, the applied index is %s, but the library may compact its log through the flushed index %s"
            .formatted(appliedIndex, requiredIndex),
        "workload state behind its flush");
  }
}
