package io.crashpoint.simulator;

import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.simulator.recording.RunStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of running a scenario.
 *
 * @param violation the first violation, at which the run stopped, or null
 * @param laterViolations those found after the first, if the run kept going
 * @param failureSite the {@link FailureCause#site} if the violation is a node's failure; otherwise
 *     empty
 * @param failureStack likewise, the {@link FailureCause#stack}
 * @param message why the verdict is inconclusive; otherwise empty
 * @param unreachedFaultCount the addressed faults whose storage call was never made
 */
public record RunOutcome(
    Verdict verdict,
    @Nullable Violation violation,
    List<Violation> laterViolations,
    String failureSite,
    List<StackTraceElement> failureStack,
    String message,
    long traceDigest,
    boolean fullSize,
    int unreachedFaultCount,
    RunStatistics statistics) {
  /** Returns this outcome, but inconclusive for {@code reason} if it is a pass. */
  public RunOutcome rejectPass(String reason) {
    return verdict == Verdict.PASS ? withoutVerdict(reason) : this;
  }

  /** Returns this outcome without its violations, and inconclusive for {@code reason}. */
  RunOutcome withoutVerdict(String reason) {
    return new RunOutcome(
        Verdict.INCONCLUSIVE,
        null,
        List.of(),
        "",
        List.of(),
        reason,
        traceDigest,
        fullSize,
        unreachedFaultCount,
        statistics);
  }
}
