package io.crashpoint.report.explain;

import io.crashpoint.model.NodeView;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.report.Formats;
import io.crashpoint.report.evidence.LibraryLog;
import io.crashpoint.report.evidence.SourceLine;
import io.crashpoint.report.evidence.SourceLookup;
import io.crashpoint.report.explain.TimelineEntry.Kind;
import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.node.ExceptionText;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Joins all that a run reports into one list. Of a long run, it keeps the start and the end. */
public final class TimelineRecorder implements RunListener {
  private static final int MAX_FRAME_COUNT = 16;

  /** The events that are kept at each end of a run. */
  private static final int MAX_END_EVENT_COUNT = 40_000;

  /** Bounds each kind of entry that is no event. */
  private static final int MAX_KIND_ENTRY_COUNT = 80_000;

  private static final int MAX_TEXT_LENGTH = 600;

  private final SourceLookup sources;
  private final Scenario scenario;
  private final long totalEventCount;
  private final List<TimelineEntry> entries = new ArrayList<>();
  private final Map<Kind, Integer> entryCounts = new EnumMap<>(Kind.class);
  private final Map<List<SourceLine>, List<SourceLine>> sharedStacks = new HashMap<>();
  private final Set<Integer> recoveredNodes = new HashSet<>();
  private final LibraryLog log = new LibraryLog();
  private @Nullable TraceValidator validator;
  private @Nullable Throwable lastException;
  private final List<GroupTrace> eventTraces = new ArrayList<>();
  private @Nullable Event groupEvent;
  private long eventNumber;
  private long nowMicros;

  /** The run of {@code scenario} has {@code totalEventCount} events. */
  public TimelineRecorder(SourceLookup sources, Scenario scenario, long totalEventCount) {
    this.sources = sources;
    this.scenario = scenario;
    this.totalEventCount = totalEventCount;
  }

  /** Returns the entries through the last event, after which the run only unwinds. */
  public List<TimelineEntry> listEntries() {
    return entries.stream()
        .filter(entry -> entry.eventNumber() < eventNumber || entry.event() != null)
        .toList();
  }

  @Override
  public void onStep(int stepIndex, long timeMicros) {
    addEntry(
        Kind.STEP,
        timeMicros,
        0,
        NodeSet.NO_NODE,
        "step " + (stepIndex + 1) + ": " + scenario.steps().get(stepIndex).format(),
        null,
        null);
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    validator = point.validator();
  }

  @Override
  public void onFault(InjectedFault fault) {
    CallAddress address = fault.address();
    addEntry(
        Kind.FAULT,
        nowMicros,
        0,
        fault.node(),
        "injected "
            + ValueType.formatName(fault.effect().kind())
            + (address == null ? "" : " at " + address.formatCall()),
        null,
        null);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each group's trace gets the same object.
  public void onGroupEvent(
      GroupTrace trace, int node, int incarnation, long sequence, Event event) {
    if (event != groupEvent) {
      eventTraces.clear();
    }
    groupEvent = event;
    eventTraces.add(trace);
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    eventNumber++;
    Kind kind = Kind.EVENT;
    if (event instanceof Event.Recovered) {
      recoveredNodes.add(node);
    } else if (event instanceof Event.Started
        || event instanceof Event.Crashed
        || event instanceof Event.Failed) {
      recoveredNodes.remove(node);
    } else if (event instanceof Event.MessageSent || event instanceof Event.MessageReceived) {
      kind = Kind.MESSAGE;
    } else if (event instanceof Event.StorageCalled) {
      kind = Kind.STORAGE;
    }
    if (isKept()) {
      addEntry(kind, timeMicros, 0, node, TimelineEntry.formatEvent(event), event, null);
    }
  }

  @Override
  public void onThreadSwitch(long timeMicros, ThreadSwitch threadSwitch) {
    long delayMicros = threadSwitch.delayMicros();
    addEntry(
        Kind.PREEMPTION,
        timeMicros,
        delayMicros,
        threadSwitch.node(),
        (delayMicros == 0
                ? "yields"
                : "is preempted for " + Formats.formatNumber(delayMicros) + " us")
            + " at "
            + threadSwitch.site(),
        null,
        null);
  }

  /** It omits the message, because {@code getMessage} is library code and could change the run. */
  @Override
  @SuppressWarnings("ReferenceEquality") // One exception passes through many handlers.
  public void onException(long timeMicros, int node, Throwable exception) {
    ThreadScheduler threads = ThreadScheduler.findCurrent();
    // The static initializers of a library run in only one run of the JVM.
    if (exception != lastException
        && !isSimulatorSignal(exception)
        && (threads == null || !threads.isInitializingClass())) {
      lastException = exception;
      addEntry(
          Kind.EXCEPTION,
          timeMicros,
          0,
          node,
          "throws " + exception.getClass().getSimpleName(),
          null,
          exception);
    }
  }

  @Override
  public boolean readsLog() {
    return true;
  }

  @Override
  public void onLog(long timeMicros, int node, String text) {
    for (LibraryLog.Line line : log.appendText(timeMicros, node, text)) {
      if (!line.text().startsWith("\t") && !line.text().isBlank()) {
        addEntry(Kind.LOG, timeMicros, 0, node, line.text(), null, null);
      }
    }
  }

  /** Such an error unwinds a thread of a crashed node. */
  private static boolean isSimulatorSignal(Throwable exception) {
    return exception.getClass().getName().matches("io\\.crashpoint\\..*Signal");
  }

  private boolean isKept() {
    return eventNumber <= MAX_END_EVENT_COUNT
        || eventNumber > totalEventCount - MAX_END_EVENT_COUNT;
  }

  /** The frames are those of {@code exception}, or else of the calling thread. */
  private void addEntry(
      Kind kind,
      long timeMicros,
      long durationMicros,
      int node,
      String text,
      @Nullable Event event,
      @Nullable Throwable exception) {
    nowMicros = timeMicros;
    if (!isKept()
        || (event == null && entryCounts.merge(kind, 1, Integer::sum) > MAX_KIND_ENTRY_COUNT)) {
      return;
    }
    ThreadScheduler threads = ThreadScheduler.findCurrent();
    ScheduledThread thread = threads == null ? null : threads.findCurrentThread();
    StackTraceElement[] stack =
        Objects.requireNonNullElseGet(exception, Throwable::new).getStackTrace();
    GroupTrace trace =
        event != null && event.equals(groupEvent) && eventTraces.size() == 1
            ? eventTraces.get(0)
            : null;
    String groupName = trace == null ? "" : trace.getName();
    entries.add(
        new TimelineEntry(
            kind,
            eventNumber,
            timeMicros,
            durationMicros,
            node,
            groupName,
            thread == null ? "" : thread.getName(),
            (groupName.isEmpty() ? "" : groupName + ": ")
                + ExceptionText.sanitizeText(
                    text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH))),
            sharedStacks.computeIfAbsent(
                sources.listLibraryFrames(Arrays.asList(stack), MAX_FRAME_COUNT), frames -> frames),
            event,
            findState(node, trace, event)));
  }

  /** With several groups, only an event of one group has a state. */
  private @Nullable NodeView findState(
      int node, @Nullable GroupTrace trace, @Nullable Event event) {
    TraceValidator model =
        trace != null
            ? trace.getValidator()
            : scenario.settings().hasSeveralGroups() ? null : validator;
    if (model != null
        && model.getFirstViolation() != null
        && event instanceof Event.Recovered recovered) {
      // The model does not adopt a recovery that it rejects.
      return model.getClaimLevel() == ClaimLevel.LOG ? convertState(recovered.state()) : null;
    }
    return model != null && recoveredNodes.contains(node) && model.isServing(node)
        ? model.getNodeView(node)
        : null;
  }

  private static NodeView convertState(RecoveredState state) {
    SnapshotMetadata snapshot = state.snapshot();
    return new NodeView(
        state.term(),
        state.votedFor(),
        /* leader= */ false,
        state.lastIndex(),
        state.lastTerm(),
        /* durableIndex= */ state.lastIndex(),
        /* acknowledgedIndex= */ 0,
        state.commitIndex(),
        snapshot == null ? 0 : snapshot.index(),
        state.configuration(),
        /* configurationIndex= */ 0,
        /* diverged= */ false,
        /* installing= */ false,
        /* truncationPending= */ false);
  }
}
