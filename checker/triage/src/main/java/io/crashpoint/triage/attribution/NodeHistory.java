package io.crashpoint.triage.attribution;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskState;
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
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.fault.RestoredDisk;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.NodeTime;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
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

  /** For each incarnation. */
  private static final int MAX_LIMIT_ERROR_COUNT = 64;

  /** A checkpoint keeps the snapshots on its disk in memory. */
  private static final long MAX_SNAPSHOT_BYTES = 128 << 20;

  private final LoadedTarget target;
  private final int node;
  private final ViolationContext context;
  private final long maxSnapshotCount;
  private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
  private final ArrayDeque<Checkpoint> snapshotCheckpoints = new ArrayDeque<>();
  private @Nullable NodeAction request;
  private boolean recovered;
  private @Nullable CrashPoint lastPoint;
  private @Nullable NodeAction nextCall;
  private @Nullable NodeAction runningCall;
  private @Nullable RecoveryObligation callObligation;
  private @Nullable HostObligation callHost;
  private @Nullable NodeAction ioError;

  /** The last error again, once the write of {@link #ioError} has been completed. */
  private @Nullable NodeAction earlierError;

  private Loss lossAtStop = Loss.NONE;

  /** Set from a restore until the first storage call on its disk. */
  private @Nullable RestoredDisk restoredDisk;

  private boolean startedOnRestoredDisk;
  private FileOrigins origins = new FileOrigins();
  private final RestartFailures restartFailures = new RestartFailures();
  private final List<NodeAction> failedCalls = new ArrayList<>();
  private final Set<NodeAction> shortWrites = new HashSet<>();
  private int limitErrorCount;
  private boolean crashInjected;
  private @Nullable CallAddress crashedCall;
  private boolean powerLostAfterSave;
  private boolean ended;

  /** That of the event being recorded, or else of the next one. */
  private long eventIndex;

  private int incarnation;
  private List<Mask> masks;

  /** Passes the run on to {@code context}, and records until that has seen its violation. */
  NodeHistory(LoadedTarget target, Scenario scenario, int node, ViolationContext context) {
    this.target = target;
    this.node = node;
    this.context = context;
    masks = scenario.masks();
    maxSnapshotCount =
        1 + MAX_SNAPSHOT_BYTES / (1 + scenario.settings().getLong(ClusterSettings.SNAPSHOT_BYTES));
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    restartFailures.onCrashPoint(point);
    context.onCrashPoint(point);
    if (point.address().node() == node && !ended) {
      finishCall();
      lastPoint = point;
      if (startedOnRestoredDisk && restoredDisk != null) {
        addRestoredDisk(restoredDisk, point);
        restoredDisk = null;
      }
      nextCall = null;
      masks = Mask.listRemainingMasks(masks, point.address());
    }
  }

  @Override
  public void onRestoredDisk(RestoredDisk disk) {
    if (disk.node() == node) {
      restoredDisk = disk;
      startedOnRestoredDisk = false;
    }
  }

  /** The power loss after the tool is the first crash of the node's history. */
  private void addRestoredDisk(RestoredDisk disk, CrashPoint point) {
    origins = new FileOrigins();
    for (RestoredDisk.ToolCall call : disk.calls()) {
      String role = point.roles().getRole(call.call(), call.declaredRole()).name();
      origins.addCall(
          NodeAction.createCall(target, call.call(), null, role, call.stack(), eventIndex),
          call.call(),
          false);
    }
    addCheckpoint(null, disk.state(), FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL));
    origins.recordPowerLoss();
  }

  int getNode() {
    return node;
  }

  ViolationContext getContext() {
    return context;
  }

  /** Returns the masks that applied to the node's last crash. */
  List<Mask> getMasks() {
    return masks;
  }

  @Override
  public void onFault(InjectedFault fault) {
    if (fault.node() != node || ended) {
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
  public void onFailure(int failedNode, FailureCause cause) {
    context.onFailure(failedNode, cause);
  }

  @Override
  public void onGroupEvent(
      GroupTrace trace, int eventNode, int number, long sequence, Event event) {
    context.onGroupEvent(trace, eventNode, number, sequence, event);
  }

  @Override
  public void onEvent(long timeMicros, int eventNode, int number, long sequence, Event event) {
    restartFailures.onEvent(timeMicros, eventNode, number, sequence, event);
    eventIndex = context.getEventCount();
    context.onEvent(timeMicros, eventNode, number, sequence, event);
    if (eventNode == node && !ended) {
      recordOwnEvent(number, event);
    }
    eventIndex++;
  }

  /** A stack is costly, and a read needs one only if it fails. The call must not have returned. */
  private NodeAction captureNextCall() {
    if (nextCall == null) {
      nextCall = NodeAction.captureCall(target, Objects.requireNonNull(lastPoint), eventIndex);
    }
    return nextCall;
  }

  private void recordOwnEvent(int number, Event event) {
    finishCall();
    if (context.getOffendingAction() != null) {
      ended = true;
    } else if (event instanceof Event.Started started) {
      startIncarnation(number, started.diskOrigin());
    } else if (lastPoint != null) {
      recordEvent(lastPoint, event);
    }
  }

  private void startIncarnation(int number, Event.DiskOrigin origin) {
    incarnation = number;
    limitErrorCount = 0;
    startedOnRestoredDisk = origin == Event.DiskOrigin.RESTORED;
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
        addLimitError(captureNextCall());
      }
      callObligation = point.validator().captureObligation(node);
      callHost = point.host().get();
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
      NodeAction action = NodeAction.captureEvent(target, event, eventIndex);
      recovered |= event instanceof Event.Recovered;
      if (event instanceof Event.LogTruncated || event instanceof Event.InstallStarted) {
        request = action;
      } else if (event instanceof Event.InstallFinished) {
        request = null;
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
      // A write to a socket has no term.
      return !ViolationContext.isHeartbeat(sent)
          && !(sent.message().kind() == Message.Kind.OTHER && sent.message().term() == 0);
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
              callHost,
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
      RecoveryObligation obligation = lastPoint.validator().captureObligation(node);
      checkpoints.add(
          new Checkpoint(
              incarnation,
              action,
              disk,
              obligation,
              lastPoint.host().get(),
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

  /**
   * An injected error is already listed. A node may repeat a call thousands of times at a limit.
   */
  private void addLimitError(NodeAction call) {
    if (limitErrorCount < MAX_LIMIT_ERROR_COUNT
        && (failedCalls.isEmpty() || !failedCalls.get(failedCalls.size() - 1).equals(call))) {
      limitErrorCount++;
      failedCalls.add(call);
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

  /** Returns the last call of the last incarnation that failed, or null. */
  @Nullable NodeAction getIoError() {
    return ioError;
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
