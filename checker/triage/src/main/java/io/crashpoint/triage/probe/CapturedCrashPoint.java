package io.crashpoint.triage.probe;

import io.crashpoint.disk.device.DiskState;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FileRoles;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.simulator.run.NodeTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A crash point, captured so that it can be probed after the run.
 *
 * @param chosenFaultCount the faults that the run's fault policy injected before it
 * @param storageSiteIndex see {@link CoverageRecorder#getStorageSiteIndex}
 * @param host what a host of several groups must recover; null for one group
 */
public record CapturedCrashPoint(
    CallAddress address,
    int stepIndex,
    int chosenFaultCount,
    DiskState disk,
    FileRoles roles,
    TraceValidator validator,
    RecoveryObligation obligation,
    long savedIndex,
    WorkloadObligation workload,
    int storageSiteIndex,
    NodeSetup nextSetup,
    NodeTime time,
    @Nullable HostObligation host) {
  public static CapturedCrashPoint capturePoint(CrashPoint point, RunPosition position) {
    int node = point.address().node();
    HostObligation host = point.host().get();
    return new CapturedCrashPoint(
        point.address(),
        position.stepIndex(),
        position.chosenFaultCount(),
        point.disk().captureState(),
        point.roles(),
        point.validator(),
        point.validator().captureObligation(node),
        point.validator().getSavedIndex(),
        point.workload(),
        CoverageRecorder.getCurrent().getStorageSiteIndex(),
        host == null ? point.nextSetup() : point.nextSetup().withReplicas(host.replicas()),
        point.time(),
        host);
  }

  /** Returns {@code recovery}, or a failed one if a workload's state broke its obligation. */
  public IsolatedNode.Recovery checkWorkloads(IsolatedNode.Recovery recovery) {
    if (host == null) {
      return recovery.checkWorkload(workload);
    }
    IsolatedNode.Recovery checked = recovery;
    for (HostObligation.Group group : host.groups()) {
      checked = checked.checkWorkload(group.number(), group.workload());
    }
    return checked;
  }

  /** Judges a {@code recovery} that has not failed, in every group. */
  public RecoveryCheck checkRecovery(IsolatedNode.Recovery recovery) {
    return host == null
        ? validator.checkProbedRecovery(
            savedIndex, obligation, Objects.requireNonNull(recovery.state()))
        : host.checkRecovery(recovery.statesByGroup());
  }

  /**
   * Returns {@code point} of a recovery from this crash point: a recovering node makes no promise
   * and only a restore releases it from one.
   */
  public CapturedCrashPoint withRecoveryPoint(IsolatedNode.RecoveryPoint point) {
    return new CapturedCrashPoint(
        address,
        stepIndex,
        chosenFaultCount,
        point.disk(),
        roles,
        validator,
        obligation,
        savedIndex,
        point.restoreStarted() ? workload.withoutFlush() : workload,
        storageSiteIndex,
        nextSetup,
        point.time(),
        host == null
            ? null
            : host.narrowToRecovery(point.recoveredGroups(), point.restoreStarted()));
  }

  /** Returns whether a wrong {@code recovery} is so only for what was saved after this point. */
  public boolean needsLaterHistory(IsolatedNode.Recovery recovery) {
    return host == null
        ? validator.isWrongOnlyAfter(
            savedIndex, obligation, Objects.requireNonNull(recovery.state()))
        : host.needsLaterHistory(recovery.statesByGroup());
  }
}
