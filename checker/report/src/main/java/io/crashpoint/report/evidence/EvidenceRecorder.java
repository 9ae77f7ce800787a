package io.crashpoint.report.evidence;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.CrashRequirement;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.Violation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.RecoveredState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects {@link Evidence} in one pass and bounded memory, so that a debugger stops at each
 * breakpoint once. Stacks are captured at every storage call, and resolved only around faults.
 */
final class EvidenceRecorder implements RunListener {
  private static final int MAX_PRECEDING_CALL_COUNT = 4;
  private static final int MAX_FOLLOWING_CALL_COUNT = 3;
  private static final int MAX_FAULT_COUNT = 128;
  private static final int MAX_EVENT_COUNT = 20_000;

  private record CapturedCall(StorageCall call, Throwable stack) {}

  private record NodeFile(int node, String path) {}

  /** {@code groupName} is empty for an event of a whole process. */
  private record GroupEvent(String groupName, Evidence.TimedEvent event) {}

  private final SourceLookup sources;
  private final Scenario scenario;
  private final EventSink sink;
  private final Function<GroupTrace, EventSink> sinksByGroup;
  private final Map<Integer, ArrayDeque<CapturedCall>> mutationsByNode = new HashMap<>();
  private final Map<NodeFile, CapturedCall> lastWrites = new HashMap<>();
  private final Set<Integer> recoveredNodes = new HashSet<>();
  private final List<FaultEvidence> faults = new ArrayList<>();
  private final ArrayDeque<GroupEvent> events = new ArrayDeque<>();
  private final LibraryLog log;
  private @Nullable CapturedCall pendingCall;
  private @Nullable TraceValidator validator;
  private List<SourceLine> violationFrames = List.of();
  private DiskRequirement earlierRequirement = DiskRequirement.NONE;
  private int earlierFaultCount;
  private int stepIndex;
  private String groupName = "";

  EvidenceRecorder(
      SourceLookup sources,
      Scenario scenario,
      EventSink sink,
      Function<GroupTrace, EventSink> sinksByGroup,
      LibraryLog log) {
    this.log = log;
    this.sources = sources;
    this.scenario = scenario;
    this.sink = sink;
    this.sinksByGroup = sinksByGroup;
  }

  @Override
  public boolean readsLog() {
    return true;
  }

  @Override
  public void onLog(long timeMicros, int node, String text) {
    log.appendText(timeMicros, node, text);
  }

  @Override
  public void onStep(int index, long timeMicros) {
    stepIndex = index;
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    validator = point.validator();
    pendingCall = new CapturedCall(point.call(), new Throwable());
  }

  @Override
  public void onFault(InjectedFault fault) {
    boolean powerLoss = fault.effect().kind() == FaultKind.POWER_LOSS;
    addFault(
        new FaultEvidence(
            fault,
            /* inTool= */ false,
            getMutations(fault.node()).stream().map(this::resolveCall).toList(),
            fault.address() == null || pendingCall == null ? null : resolveCall(pendingCall),
            List.of(),
            powerLoss ? listUnsyncedWrites(fault) : List.of(),
            validator != null && recoveredNodes.contains(fault.node())
                ? validator.getNodeView(fault.node())
                : null,
            null));
  }

  @Override
  public void onToolFault(InjectedFault fault) {
    FaultEvidence evidence =
        new FaultEvidence(
            fault, /* inTool= */ true, List.of(), null, List.of(), List.of(), null, null);
    // Every tool is followed by a power loss, which a tool that syncs its files does not notice.
    if (fault.effect().kind() != FaultKind.POWER_LOSS
        || evidence.classifyLoss() != CrashRequirement.PROCESS_KILL) {
      addFault(evidence);
    }
  }

  private void addFault(FaultEvidence evidence) {
    faults.add(evidence);
    if (faults.size() > MAX_FAULT_COUNT) {
      earlierRequirement = earlierRequirement.addFault(faults.remove(0));
      earlierFaultCount++;
    }
  }

  @Override
  public void onRecovery(int node, RecoveredState state, RecoveryCheck check) {
    // Of a host's several recoveries and views, only the violating one belongs to the finding.
    if (!scenario.settings().hasSeveralGroups()) {
      recoveredNodes.add(node);
    } else if (check.violation() == null) {
      return;
    }
    faults.replaceAll(
        fault ->
            !fault.inTool() && fault.fault().node() == node && fault.recovered() == null
                ? fault.withRecovered(state)
                : fault);
  }

  @Override
  public void onGroupEvent(
      GroupTrace trace, int node, int incarnation, long sequence, Event event) {
    sinksByGroup.apply(trace).accept(node, incarnation, sequence, event);
    groupName = trace.getName();
    validator = trace.getValidator();
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (!scenario.settings().hasSeveralGroups()) {
      sink.accept(node, incarnation, sequence, event);
    }
    if (event instanceof Event.Started) {
      getMutations(node).clear();
      recoveredNodes.remove(node);
    } else if (event instanceof Event.StorageCalled called
        && !called.failed()
        && pendingCall != null) {
      appendBounded(getMutations(node), pendingCall, MAX_PRECEDING_CALL_COUNT);
      trackWrite(node, pendingCall);
      appendFollowingCall(node, incarnation, pendingCall);
    }
    boolean violated = validator != null && validator.getFirstViolation() != null;
    // The stack of a recovery or a failure shows only how the library reports it.
    if (violated && !(event instanceof Event.Recovered || event instanceof Event.Failed)) {
      violationFrames = sources.listLibraryFrames(new Throwable());
    }
    if (violated || !isIdleEvent(event)) {
      appendBounded(
          events,
          new GroupEvent(
              isProcessEvent(event) ? "" : groupName,
              new Evidence.TimedEvent(timeMicros, stepIndex, node, event)),
          MAX_EVENT_COUNT);
    }
  }

  private static boolean isProcessEvent(Event event) {
    return event instanceof Event.StorageCalled
        || event instanceof Event.Started
        || event instanceof Event.Crashed
        || event instanceof Event.Failed;
  }

  /** How a library handles an I/O error shows in the calls after it. */
  private void appendFollowingCall(int node, int incarnation, CapturedCall call) {
    faults.replaceAll(
        evidence -> {
          CallAddress address = evidence.fault().address();
          return address != null
                  && address.node() == node
                  && address.incarnation() == incarnation
                  && evidence.fault().effect().kind().getIoFault() != null
                  && evidence.followingCalls().size() < MAX_FOLLOWING_CALL_COUNT
              ? evidence.withFollowingCall(resolveCall(call))
              : evidence;
        });
  }

  Evidence createEvidence(RunOutcome outcome) {
    Violation violation = outcome.violation();
    CapturedCall lastCall = violation == null ? null : getMutations(violation.node()).peekLast();
    return new Evidence(
        scenario,
        outcome,
        List.copyOf(faults),
        earlierFaultCount + faults.size(),
        violation == null ? DiskRequirement.NONE : computeDiskRequirement(),
        events.stream()
            .filter(
                each ->
                    each.groupName().isEmpty()
                        || violation == null
                        || violation.groupName().isEmpty()
                        || violation.groupName().equals(each.groupName()))
            .map(GroupEvent::event)
            .toList(),
        violationFrames,
        log,
        lastCall == null ? null : resolveCall(lastCall));
  }

  private DiskRequirement computeDiskRequirement() {
    DiskRequirement requirement = earlierRequirement;
    for (FaultEvidence fault : faults) {
      requirement = requirement.addFault(fault);
    }
    return requirement;
  }

  /**
   * A missing sync is usually far from the crash, so each file's last write follows it through
   * renames.
   */
  private void trackWrite(int node, CapturedCall captured) {
    StorageCall call = captured.call();
    NodeFile file = new NodeFile(node, call.path());
    if (call.kind() == CallKind.WRITE) {
      lastWrites.put(file, captured);
    } else if (call.kind() == CallKind.DELETE || call.kind() == CallKind.RENAME) {
      CapturedCall write = lastWrites.remove(file);
      if (write != null && call.targetPath() != null) {
        lastWrites.put(new NodeFile(node, call.targetPath()), write);
      }
    }
  }

  private List<TracedCall> listUnsyncedWrites(InjectedFault fault) {
    return fault.disk().listFiles().stream()
        .filter(file -> file.unsyncedBytes() > 0)
        .filter(
            file ->
                fault.keptEffects().stream()
                    .noneMatch(kept -> kept.operation() == null && kept.path().equals(file.path())))
        .flatMap(file -> Stream.ofNullable(lastWrites.get(new NodeFile(fault.node(), file.path()))))
        .limit(MAX_PRECEDING_CALL_COUNT)
        .map(this::resolveCall)
        .toList();
  }

  private static boolean isIdleEvent(Event event) {
    Message message = null;
    if (event instanceof Event.MessageSent sent) {
      message = sent.message();
    } else if (event instanceof Event.MessageReceived received) {
      message = received.message();
    }
    return message == null
        ? event instanceof Event.TimerFired
        : message.kind() == Message.Kind.HEARTBEAT
            || message.kind() == Message.Kind.HEARTBEAT_RESPONSE;
  }

  private ArrayDeque<CapturedCall> getMutations(int node) {
    return mutationsByNode.computeIfAbsent(node, unused -> new ArrayDeque<>());
  }

  private TracedCall resolveCall(CapturedCall captured) {
    return new TracedCall(captured.call(), sources.listLibraryFrames(captured.stack()));
  }

  private static <T> void appendBounded(ArrayDeque<T> queue, T element, int maxSize) {
    queue.add(element);
    if (queue.size() > maxSize) {
      queue.remove();
    }
  }
}
