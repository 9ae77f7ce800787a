package io.crashpoint.simulator.recording;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.run.WorkBudget;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.TraceDigest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes each event of a run to the statistics, the digest and the {@link GroupTrace traces} that
 * it belongs to, and halts the run at its first violation. The listener receives the trace of group
 * 0.
 */
public final class Recorder {
  private final RunContext context;
  private final List<GroupTrace> traces = new ArrayList<>();
  private final EventQueue queue;

  private RunListener listener;
  private FaultPolicy faultPolicy;
  private RunStatistics statistics;
  private final TraceDigest digest;
  private final WorkBudget budget;

  private final boolean keepGoing;
  private @Nullable RuntimeException checkerError;
  private @Nullable Event lastEvent;
  private boolean stopped;

  /** The recorder of the cluster from which this one was restored, or null. */
  private final @Nullable Recorder earlier;

  private boolean superseded;

  public Recorder(
      RunContext context, RunListener listener, FaultPolicy faultPolicy, boolean keepGoing) {
    this.keepGoing = keepGoing;
    queue = context.queue();
    this.context = context;
    this.listener = listener;
    this.faultPolicy = faultPolicy;
    statistics = new RunStatistics();
    digest = new TraceDigest();
    budget = new WorkBudget(context);
    earlier = null;
    context.sandbox().getRunState().setLogDiscarded(!listener.readsLog());
  }

  /**
   * Continues the run of {@code earlier} for a restored cluster. From now on, only the digest gets
   * the events of the earlier cluster.
   */
  public Recorder(RunContext context, Recorder earlier) {
    this.context = context;
    this.earlier = earlier;
    keepGoing = earlier.keepGoing;
    queue = context.queue();
    listener = earlier.listener;
    faultPolicy = earlier.faultPolicy;
    statistics = earlier.statistics;
    statistics.removeGroups();
    digest = earlier.digest;
    budget = new WorkBudget(context);
    earlier.superseded = true;
    earlier.listener = RunListener.NONE;
    earlier.faultPolicy = FaultPolicy.NONE;
    earlier.statistics = new RunStatistics();
  }

  /** Starts the trace of another consensus group. Group ids count from 0. */
  public GroupTrace addGroupTrace() {
    TraceValidator validator =
        earlier != null
            ? earlier.traces.get(traces.size()).getValidator().getNewestValidator()
            : new TraceValidator(
                context.target().getTarget().getProtocolProfile(),
                RunContext.getInitialConfiguration(context.scenario()),
                true);
    GroupTrace trace = new GroupTrace(traces.size(), validator);
    traces.add(trace);
    statistics.addGroup(validator);
    return trace;
  }

  /**
   * Records an event of the process on {@code node}.
   *
   * @param eventTraces the trace of its replica's group; for an event of the process itself, those
   *     of all of its replicas, in the order of their group ids. Empty if it has no replica
   * @param sequence counts all events of the incarnation
   */
  public void recordEvent(
      GroupTrace[] eventTraces, int node, int incarnation, long sequence, Event event) {
    if (stopped) {
      return;
    }
    try {
      if (eventTraces.length == 0 || superseded) {
        digest.accept(node, incarnation, sequence, event);
      } else {
        recordInTraces(eventTraces, node, incarnation, sequence, event);
      }
    } catch (RuntimeException exception) {
      checkerError = exception;
    }
    if (checkerError != null || (!keepGoing && !superseded && hasViolation(eventTraces))) {
      lastEvent = event;
      stopped = true;
      queue.haltRun();
    }
  }

  private void recordInTraces(
      GroupTrace[] eventTraces, int node, int incarnation, long sequence, Event event) {
    GroupTrace first = eventTraces[0];
    TraceValidator validator = first.getValidator();
    RunListener groupListener = first.getGroupId() == 0 ? listener : RunListener.NONE;
    if (event instanceof Event.Recovered recovered) {
      groupListener.onRecovery(
          node,
          recovered.state(),
          validator.checkRecovery(validator.captureObligation(node), recovered.state()));
    }
    statistics.countEvent(validator, node, incarnation, event);
    budget.chargeEvent(node, event);
    digest.accept(first.getGroupId() << Short.SIZE | node, incarnation, sequence, event);
    long groupSequence = first.validateEvent(node, incarnation, event);
    // An observer may record a further event, so every model must have this one before.
    for (int index = 1; index < eventTraces.length; index++) {
      eventTraces[index].validateEvent(node, incarnation, event);
    }
    // Observers follow nodes. A client process has a higher id.
    int nodeCount = context.scenario().settings().getNodeCount();
    for (int index = 0; index < eventTraces.length && node < nodeCount; index++) {
      eventTraces[index].notifyObservers(node, event);
    }
    groupListener.onEvent(queue.getNowMicros(), node, incarnation, groupSequence, event);
  }

  private static boolean hasViolation(GroupTrace[] eventTraces) {
    for (GroupTrace trace : eventTraces) {
      if (trace.getValidator().getFirstViolation() != null) {
        return true;
      }
    }
    return false;
  }

  public void recordThreadSwitch(ThreadSwitch threadSwitch) {
    statistics.noteThreadSwitch(threadSwitch);
    listener.onThreadSwitch(queue.getNowMicros(), threadSwitch);
  }

  /** Halts the run, which then ends with {@code error} and without a verdict. */
  public void reportError(RuntimeException error) {
    if (!stopped) {
      checkerError = error;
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
