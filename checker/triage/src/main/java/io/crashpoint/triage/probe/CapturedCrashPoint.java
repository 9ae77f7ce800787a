package io.crashpoint.triage.probe;

import io.crashpoint.disk.device.DiskState;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.sandbox.runtime.CoverageRecorder;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FileRoles;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.simulator.run.NodeTime;

/**
 * A crash point, captured so that it can be probed after the run.
 *
 * @param chosenFaultCount the faults that the run's fault policy injected before it
 * @param storageSiteIndex see {@link CoverageRecorder#getStorageSiteIndex}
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
    NodeTime time) {
  public static CapturedCrashPoint capturePoint(CrashPoint point, RunPosition position) {
    int node = point.address().node();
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
        point.nextSetup(),
        point.time());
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
        point.time());
  }
}
