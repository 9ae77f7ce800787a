package io.crashpoint.simulator.engine;

import io.crashpoint.model.TraceValidator;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.TraceDigest;
import org.jspecify.annotations.Nullable;

/**
 * Passes each event of a run to the statistics, the digest, the validator and the observer, and
 * halts the run at its first violation.
 */
final class Recorder {
  private final EventQueue queue;
  private final TraceValidator validator;
  private final RunObserver observer;
  private final RunStatistics statistics;
  private final TraceDigest digest = new TraceDigest();
  private final long maxEventCount;
  private final boolean keepGoing;
  private @Nullable RuntimeException checkerError;
  private @Nullable Event lastEvent;
  private boolean stopped;

  Recorder(RunContext context, TraceValidator validator, RunObserver observer, boolean keepGoing) {
    this.keepGoing = keepGoing;
    queue = context.queue();
    this.validator = validator;
    this.observer = observer;
    statistics = new RunStatistics(validator);
    long operationCount = context.scenario().countOperations();
    maxEventCount =
        5_000_000
            + 1_000 * (operationCount + context.scenario().settings().getSnapshotChunkCount());
  }

  void recordEvent(int node, int incarnation, long sequence, Event event) {
    if (stopped) {
      return;
    }
    try {
      if (event instanceof Event.Recovered recovered) {
        observer.onRecovery(
            node,
            recovered.state(),
            validator.checkRecovery(validator.captureObligation(node), recovered.state()));
      }
      statistics.countEvent(node, incarnation, event);
      digest.accept(node, incarnation, sequence, event);
      validator.accept(node, incarnation, sequence, event);
      observer.onEvent(queue.getNowMicros(), node, incarnation, sequence, event);
    } catch (RuntimeException exception) {
      checkerError = exception;
    }
    if (checkerError != null
        || (!keepGoing && validator.getFirstViolation() != null)
        || isEventLimitReached()) {
      lastEvent = event;
      stopped = true;
      queue.halt();
    }
  }

  /** Returns the fault that the observer chooses for {@code point}, or null. */
  @Nullable FaultEffect reportCrashPoint(CrashPoint point, boolean faultDue) {
    try {
      if (!stopped) {
        observer.onCrashPoint(point);
        return faultDue ? null : observer.chooseFault(point);
      }
    } catch (RuntimeException exception) {
      checkerError = exception;
    }
    return null;
  }

  boolean isEventLimitReached() {
    return statistics.getEventCount() >= maxEventCount;
  }

  /**
   * Rethrows an exception of the checker itself, which must not unwind through the library and
   * count as its failure.
   */
  void throwCheckerError() {
    if (checkerError != null) {
      throw checkerError;
    }
  }

  /** Returns the event at which the run was halted, or null. */
  @Nullable Event getLastEvent() {
    return lastEvent;
  }

  long getDigest() {
    return digest.getDigest();
  }

  TraceValidator getValidator() {
    return validator;
  }

  RunStatistics getStatistics() {
    return statistics;
  }

  RunObserver getObserver() {
    return observer;
  }
}
