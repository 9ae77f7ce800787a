package io.crashpoint.triage.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.model.Violation;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.NodeTime;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.triage.finding.CodeLocation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records one node's {@link Checkpoint}s during a replay, in bounded memory. */
final class NodeHistory implements RunListener {
  private static final int MAX_CHECKPOINT_COUNT = 20_000;

  /** A checkpoint keeps the snapshots on its disk in memory. */
  private static final long MAX_SNAPSHOT_BYTES = 128 << 20;

  /** The event at which the recording of a node ends. */
  record End(int node, int incarnation, long sequence) {
    static End createAt(Violation violation) {
      return new End(violation.node(), violation.incarnation(), violation.sequence());
    }

    private static final int UNKNOWN_INCARNATION = -2;

    /**
     * Returns an end that becomes known if an event of {@code node} is the run's first violation.
     */
    static End createAtFirstViolation(int node) {
      return new End(node, UNKNOWN_INCARNATION, -1);
    }

    boolean isUnknown() {
      return incarnation == UNKNOWN_INCARNATION;
    }

    static End createUnreachable(int node) {
      return new End(node, -1, -1);
    }
  }

  private final LoadedTarget target;
  private End end;
  private final long maxSnapshotCount;
  private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
  private final ArrayDeque<Checkpoint> snapshotCheckpoints = new ArrayDeque<>();
  private List<CodeLocation> failureFrames = List.of();
  private String failureSite = "";
  private @Nullable NodeAction request;
  private @Nullable NodeAction lastHistoryChange;
  private boolean recovered;
  private boolean violatedInRecovery;
  private @Nullable CrashPoint lastPoint;
  private @Nullable NodeAction nextCall;
  private @Nullable NodeAction runningCall;
  private @Nullable RecoveryObligation callObligation;
  private @Nullable NodeAction ioError;

  /** The last error again, once the write of {@link #ioError} has been completed. */
  private @Nullable NodeAction earlierError;

  private Loss lossAtStop = Loss.NONE;
  private @Nullable NodeAction offendingAction;

  private final FileOrigins origins = new FileOrigins();
  private final RestartFailures restartFailures = new RestartFailures();
  private final List<NodeAction> failedCalls = new ArrayList<>();
  private final Set<NodeAction> shortWrites = new HashSet<>();
  private boolean crashInjected;
  private @Nullable CallAddress crashedCall;
  private boolean powerLostAfterSave;
  private long eventCount;
  private int incarnation;
  private List<Mask> masks;

  NodeHistory(LoadedTarget target, Scenario scenario, End end) {
    this.target = target;
    this.end = end;
    masks = scenario.masks();
    maxSnapshotCount =
        1 + MAX_SNAPSHOT_BYTES / (1 + scenario.settings().getLong(ClusterSettings.SNAPSHOT_BYTES));
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    restartFailures.onCrashPoint(point);
    if (point.address().node() == end.node() && offendingAction == null) {
      finishCall();
      lastPoint = point;
      nextCall = null;
      if (!masks.isEmpty() && masks.contains(Mask.createUnmasking(point.address()))) {
        masks = List.of();
      }
    }
  }

  End getEnd() {
    return end;
  }

  /** Returns the masks that applied to the node's last crash. */
  List<Mask> getMasks() {
    return masks;
  }

  @Override
  public void onFault(InjectedFault fault) {
    if (fault.node() != end.node() || offendingAction != null) {
      return;
    }
    FaultEffect effect = fault.effect();
    if (effect.kind().isCrash()) {
      finishCall();
      addCheckpoint(null, fault.disk(), effect);
      crashInjected = true;
      crashedCall = fault.address();

      powerLostAfterSave |=
          effect.kind() == FaultKind.POWER_LOSS
              && lastPoint != null
              && lastPoint.validator().getSavedIndex() > 0;
      if (effect.kind() == FaultKind.POWER_LOSS) {
        origins.recordPowerLoss();
      }
    } else if (effect.kind().getIoFault() != null) {
      recordError(captureNextCall());
      if (effect.kind() == FaultKind.SHORT_WRITE) {
        shortWrites.add(nextCall);
      }
      failedCalls.add(Objects.requireNonNull(nextCall));
      lossAtStop = effect.loss();
    }
  }

  @Override
  public void onFailure(int node, FailureCause cause) {
    if (node == end.node()
        && (incarnation == end.incarnation() || end.isUnknown())
        && offendingAction == null) {
      failureFrames = NodeAction.listLibraryFrames(target, cause.stack());
      failureSite = cause.site();
    }
  }

  @Override
  public void onEvent(long timeMicros, int node, int number, long sequence, Event event) {
    restartFailures.onEvent(timeMicros, node, number, sequence, event);
    if (node == end.node() && offendingAction == null) {
      recordOwnEvent(number, sequence, event);
    }
    eventCount++;
  }

  /** A stack is costly, and a read needs one only if it fails. The call must not have returned. */
  private NodeAction captureNextCall() {
    if (nextCall == null) {
      nextCall = NodeAction.captureCall(target, Objects.requireNonNull(lastPoint), eventCount);
    }
    return nextCall;
  }

  private void recordOwnEvent(int number, long sequence, Event event) {
    finishCall();
    Violation first =
        end.isUnknown() && lastPoint != null ? lastPoint.validator().getFirstViolation() : null;
    if (first != null && End.createAt(first).equals(new End(end.node(), number, sequence))) {
      end = End.createAt(first);
    }
    if (number == end.incarnation() && sequence == end.sequence()) {
      offendingAction = NodeAction.captureEvent(target, event, eventCount);
      violatedInRecovery =
          !recovered && (event instanceof Event.Recovered || event instanceof Event.Failed);
    } else if (event instanceof Event.Started started) {
      startIncarnation(number, started.diskOrigin());
    } else if (lastPoint != null) {
      recordEvent(lastPoint, event);
    }
  }

  private void startIncarnation(int number, Event.DiskOrigin origin) {
    incarnation = number;
    if (end.isUnknown()) {
      failureFrames = List.of();
      failureSite = "";
    }
    ioError = null;
    earlierError = null;
    lossAtStop = Loss.NONE;
    request = null;
    recovered = false;
    crashInjected = false;
    if (origin != Event.DiskOrigin.RETAINED) {
      checkpoints.clear();
      snapshotCheckpoints.clear();
      origins.recordDiskReplacement();
    }
  }

  private void recordEvent(CrashPoint point, Event event) {
    if (point.address().incarnation() != incarnation) {
      return;
    }
    if (event instanceof Event.StorageCalled called) {
      // The event precedes the call's effect, so the checkpoint waits for the next callback.
      runningCall = captureNextCall();
      // A full disk or a descriptor limit fails a call without an injected fault.
      if (called.failed()) {
        recordError(captureNextCall());
      }
      callObligation = point.validator().captureObligation(end.node());
      if (!called.failed() && isRestOfShortWrite(point.call())) {
        ioError = earlierError;
        earlierError = null;
      }
      origins.addCall(Objects.requireNonNull(nextCall), point.call(), called.failed());
    } else if (event instanceof Event.Failed
        || (event instanceof Event.Crashed && !crashInjected)) {
      addCheckpoint(
          null,
          point.disk().captureState(),
          FaultEffect.create(FaultKind.PROCESS_KILL, lossAtStop));
    } else if (canChangeObligation(event)) {
      NodeAction action = NodeAction.captureEvent(target, event, eventCount);
      recovered |= event instanceof Event.Recovered;
      if (event instanceof Event.LogTruncated || event instanceof Event.InstallStarted) {
        request = action;
      } else if (event instanceof Event.InstallFinished) {
        request = null;
      }
      if (event instanceof Event.LogTruncated
          || event instanceof Event.InstallFinished
          || event instanceof Event.Recovered) {
        lastHistoryChange = action;
      } else if (event instanceof Event.MessageSent) {
        lastHistoryChange = null;
      }
      addCheckpoint(action, point.disk().captureState(), null);
    }
    boolean addsSnapshot =
        point.validator().getClaimLevel() == ClaimLevel.LOG
            ? event instanceof Event.SnapshotSaved || event instanceof Event.InstallFinished
            : event instanceof Event.SnapshotCaptured
                || (event instanceof Event.SnapshotRestored && recovered);
    if (addsSnapshot && !checkpoints.isEmpty()) {
      snapshotCheckpoints.add(checkpoints.getLast());
      dropOldCheckpoints();
    }
  }

  private static boolean canChangeObligation(Event event) {
    if (event instanceof Event.MessageSent sent) {
      Message.Kind kind = sent.message().kind();
      return kind != Message.Kind.HEARTBEAT && kind != Message.Kind.HEARTBEAT_RESPONSE;
    }
    return event instanceof Event.Claim
        || event instanceof Event.Recovered
        || event instanceof Event.WriteAcknowledged;
  }

  private void finishCall() {
    if (runningCall != null && lastPoint != null && callObligation != null) {
      checkpoints.add(
          new Checkpoint(
              incarnation,
              runningCall,
              lastPoint.disk().captureState(),
              callObligation,
              ioError,
              request,
              origins.getFirstWrites(),
              null));
      runningCall = null;
      dropOldCheckpoints();
    }
  }

  private void addCheckpoint(
      @Nullable NodeAction action, DiskState disk, @Nullable FaultEffect crash) {
    if (lastPoint != null) {
      RecoveryObligation obligation = lastPoint.validator().captureObligation(end.node());
      checkpoints.add(
          new Checkpoint(
              incarnation,
              action,
              disk,
              obligation,
              ioError,
              request,
              origins.getFirstWrites(),
              crash));
      dropOldCheckpoints();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Two checkpoints may have equal content.
  private void dropOldCheckpoints() {
    while (checkpoints.size() > MAX_CHECKPOINT_COUNT
        || snapshotCheckpoints.size() > maxSnapshotCount) {
      Checkpoint dropped = checkpoints.remove();
      while (dropped == snapshotCheckpoints.peek()) {
        snapshotCheckpoints.remove();
      }
    }
  }

  private void recordError(NodeAction call) {
    if (!call.equals(ioError) && !isRestOfShortWrite(Objects.requireNonNull(call.getCall()))) {
      earlierError = ioError;
    }
    ioError = call;
  }

  private boolean isRestOfShortWrite(StorageCall write) {
    StorageCall failed = ioError == null ? null : ioError.getCall();
    return failed != null
        && failed.kind() == CallKind.WRITE
        && write.kind() == CallKind.WRITE
        && failed.path().equals(write.path())
        && write.offset() > failed.offset()
        && write.offset() + write.length() == failed.offset() + failed.length();
  }

  /** Returns the node's checkpoints since its disk was last replaced, oldest first. */
  List<Checkpoint> listCheckpoints() {
    return List.copyOf(checkpoints);
  }

  /** Returns the last write to a file with {@code role} before {@code later}, or null. */
  @Nullable NodeAction findLastWrite(String role, NodeAction later) {
    return streamActions()
        .takeWhile(action -> !action.equals(later))
        .filter(action -> action.isCall(CallKind.WRITE) && action.getRole().equals(role))
        .reduce((first, second) -> second)
        .orElse(null);
  }

  /** Returns the actions of the checkpoints, oldest first. */
  Stream<NodeAction> streamActions() {
    return checkpoints.stream().map(Checkpoint::action).filter(Objects::nonNull);
  }

  /**
   * Returns the last truncation, finished install or recovery that no message followed, or null.
   */
  @Nullable NodeAction getLastHistoryChange() {
    return lastHistoryChange;
  }

  /** Returns the event that broke the rule; null if the rule was checked at the end of the run. */
  @Nullable NodeAction getOffendingAction() {
    return offendingAction;
  }

  /** Returns the last call of the last incarnation that failed, or null. */
  @Nullable NodeAction getIoError() {
    return ioError;
  }

  boolean isViolatedInRecovery() {
    return violatedInRecovery;
  }

  /** Returns the library's frames of the exception that ended the last incarnation, if any. */
  List<CodeLocation> getFailureFrames() {
    return failureFrames;
  }

  String getFailureSite() {
    return failureSite;
  }

  long getEventCount() {
    return eventCount;
  }

  List<NodeAction> getFailedCalls() {
    return failedCalls;
  }

  boolean isShortWrite(NodeAction call) {
    return shortWrites.contains(call);
  }

  FileOrigins getOrigins() {
    return origins;
  }

  RestartFailures getRestartFailures() {
    return restartFailures;
  }

  /** Returns whether the disk model {@code corrupt} would have damaged the node's synced data. */
  boolean wasPowerLostAfterSave() {
    return powerLostAfterSave;
  }

  /** Returns the run's validator; the node must have a checkpoint. */
  TraceValidator getValidator() {
    return Objects.requireNonNull(lastPoint).validator();
  }

  /** Returns {@code scenario} as the cluster of the node's last storage call sees it. */
  Scenario adaptToCluster(Scenario scenario) {
    return lastPoint == null
        ? scenario
        : scenario.withSettings(
            scenario
                .settings()
                .withRestore(lastPoint.nextSetup().scenario().settings().getRestore()));
  }

  /** Returns the time of the node's last storage call, after which no checkpoint's disk changed. */
  NodeTime getLastCallTime() {
    return Objects.requireNonNull(lastPoint).time();
  }

  /** Returns the call before which the node last crashed, or null. */
  @Nullable CallAddress getCrashedCall() {
    return crashedCall;
  }
}
