package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.triage.probe.CapturedCrashPoint;

/** All that the recovery after a crash, and its check, depend on. */
record CrashKey(Disk disk, Promises promises) {
  record Disk(FaultKind kind, long fingerprint) {}

  record Promises(
      int node, Entry owed, Entry acknowledged, Vote vote, WorkloadObligation workload) {
    static Promises create(CapturedCrashPoint point) {
      RecoveryObligation obligation = point.obligation();
      return new Promises(
          obligation.node,
          obligation.owed,
          obligation.acknowledged,
          obligation.vote,
          point.workload());
    }
  }

  static CrashKey create(FaultKind kind, DiskImage image, CapturedCrashPoint point) {
    return new CrashKey(new Disk(kind, image.getFingerprint()), Promises.create(point));
  }
}
