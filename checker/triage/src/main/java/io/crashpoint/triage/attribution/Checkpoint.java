package io.crashpoint.triage.attribution;

import io.crashpoint.disk.device.DiskState;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.HostObligation;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a crash of one node would find, right after {@code action}.
 *
 * @param action null if this is the end of the incarnation
 * @param host what a host of several groups must recover; null for one group
 * @param ioError the incarnation's last call that failed, or null
 * @param request the claim of a truncation or an install that is in progress, or null
 * @param firstWrites by path, the oldest write that no sync has followed
 * @param crash what ended the incarnation here, or null
 */
record Checkpoint(
    int incarnation,
    @Nullable NodeAction action,
    DiskState disk,
    RecoveryObligation obligation,
    @Nullable HostObligation host,
    @Nullable NodeAction ioError,
    @Nullable NodeAction request,
    Map<String, NodeAction> firstWrites,
    @Nullable FaultEffect crash) {
  /** Returns this checkpoint with the replicas that its host must have at {@code later}. */
  Checkpoint withReplicasOf(Checkpoint later) {
    HostObligation laterHost =
        host == null || later.host == null
            ? host
            : new HostObligation(later.host.replicas(), host.groups());
    return new Checkpoint(
        incarnation, action, disk, obligation, laterHost, ioError, request, firstWrites, crash);
  }
}
