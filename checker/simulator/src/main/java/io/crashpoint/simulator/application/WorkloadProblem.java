package io.crashpoint.simulator.application;

import io.crashpoint.trace.Event;
import org.jspecify.annotations.Nullable;

/**
 * How a workload broke a rule.
 *
 * @param site groups findings, so it has no index and no value
 * @param error what the workload's own check threw, or null
 */
public record WorkloadProblem(
    Event.FailureKind kind, String reason, String site, @Nullable AssertionError error) {
  public static WorkloadProblem createDivergence(String reason, String site) {
    return new WorkloadProblem(Event.FailureKind.DIVERGED, reason, site, null);
  }

  public static WorkloadProblem createWrongResult(String reason, String site) {
    return new WorkloadProblem(Event.FailureKind.WRONG_RESULT, reason, site, null);
  }

  /** {@code subject} is what threw {@code error}, such as "an invariant of the state". */
  public static WorkloadProblem createFailedAssertion(String subject, AssertionError error) {
    return new WorkloadProblem(
        Event.FailureKind.INVARIANT_VIOLATED, subject + " does not hold", subject, error);
  }
}
