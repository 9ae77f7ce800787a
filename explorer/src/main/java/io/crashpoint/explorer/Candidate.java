package io.crashpoint.explorer;

import io.crashpoint.disk.DiskState;
import io.crashpoint.model.RecoveryObligation;
import io.crashpoint.model.TraceValidator;
import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.engine.FileRoles;
import io.crashpoint.simulator.scenario.CallAddress;

/**
 * A crash point, captured so that it can be probed after the run.
 *
 * @param peers see {@link CrashContext#describePeers}
 */
record Candidate(
    CallAddress address,
    int stepIndex,
    DiskState disk,
    FileRoles roles,
    TraceValidator validator,
    RecoveryObligation obligation,
    long peers) {
  static Candidate capture(CrashPoint point, int stepIndex) {
    int node = point.address().node();
    return new Candidate(
        point.address(),
        stepIndex,
        point.disk().captureState(),
        point.roles(),
        point.validator(),
        point.validator().captureObligation(node),
        CrashContext.describePeers(point.validator(), node));
  }
}
