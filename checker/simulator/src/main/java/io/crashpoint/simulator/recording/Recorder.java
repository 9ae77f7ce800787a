package io.crashpoint.simulator.recording;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.run.WorkBudget;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.TraceDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes each event of a run to the statistics, the digest, the validator and the listener, and
 * halts the run at its first violation.
 */
public final class Recorder {
  /** A part of the simulator that reacts to events. */
  public interface EventObserver {
    void observeEvent(int node, Event event);
  }

  private final List<EventObserver> observers = new ArrayList<>();
  private final EventQueue queue;
  private final TraceValidator validator;
  private final RunListener listener;
  private final FaultPolicy faultPolicy;
  private final RunStatistics statistics;
  private final TraceDigest digest = new TraceDigest();
  private final WorkBudget budget;

  private final boolean keepGoing;
  private @Nullable RuntimeException checkerError;
  private @Nullable Event lastEvent;
  private boolean stopped;

  public Recorder(
      RunContext context,
      TraceValidator validator,
      RunListener listener,
      FaultPolicy faultPolicy,
      boolean keepGoing) {
    this.keepGoing = keepGoing;
    queue = context.queue();
    this.validator = validator;
    this.listener = listener;
    this.faultPolicy = faultPolicy;
    statistics = new RunStatistics(validator);
    budget = new WorkBudget(context);
  }

  public void addObserver(EventObserver observer) {
    observers.add(observer);
  }

  public void removeObserver(EventObserver observer) {
    observers.remove(observer);
  }

  public void recordEvent(int node, int incarnation, long sequence, Event event) {
    if (stopped) {
      return;
    }
    try {
      if (event instanceof Event.Recovered recovered) {
        listener.onRecovery(
            node,
            recovered.state(),
            validator.checkRecovery(validator.captureObligation(node), recovered.state()));
      }
      statistics.countEvent(node, incarnation, event);
      budget.chargeEvent(node, event);
      digest.accept(node, incarnation, sequence, event);
      validator.accept(node, incarnation, sequence, event);
      for (int index = 0; index < observers.size(); index++) {
        observers.get(index).observeEvent(node, event);
      }
      listener.onEvent(queue.getNowMicros(), node, incarnation, sequence, event);
    } catch (RuntimeException exception) {
      checkerError = exception;
    }
    if (checkerError != null || (!keepGoing && validator.getFirstViolation() != null)) {
      lastEvent = event;
      stopped = true;
      queue.haltRun();
    }
  }

  /** Returns the fault that the policy chooses for {@code point}, or null. */
  public @Nullable FaultEffect reportCrashPoint(CrashPoint point, boolean faultDue) {
    try {
      if (!stopped) {
        budget.chargeCall(point.address());
        listener.onCrashPoint(point);
        return faultDue ? null : faultPolicy.chooseFault(point);
      }
    } catch (RuntimeException exception) {
      checkerError = exception;
    }
    return null;
  }

  /**
   * Rethrows an exception of the checker itself, which must not unwind through the library and
   * count as its failure.
   */
  public void throwCheckerError() {
    if (checkerError != null) {
      throw checkerError;
    }
  }

  /** Returns the event at which the run was halted, or null. */
  public @Nullable Event getLastEvent() {
    return lastEvent;
  }

  public long getDigest() {
    return digest.getDigest();
  }

  public TraceValidator getValidator() {
    return validator;
  }

  public RunStatistics getStatistics() {
    return statistics;
  }

  public WorkBudget getBudget() {
    return budget;
  }

  public RunListener getListener() {
    return listener;
  }
}
