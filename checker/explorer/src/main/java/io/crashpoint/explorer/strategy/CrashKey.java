package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.scenario.setting.FaultKind;

/** All that the recovery after a crash, and its check, depend on. */
record CrashKey(Disk disk, Promises promises) {
  record Disk(FaultKind kind, long fingerprint) {}

  record Promises(int node, Entry owed, Entry acknowledged, Vote vote) {
    static Promises create(RecoveryObligation obligation) {
      return new Promises(
          obligation.node, obligation.owed, obligation.acknowledged, obligation.vote);
    }
  }

  static CrashKey create(FaultKind kind, DiskImage image, RecoveryObligation obligation) {
    return new CrashKey(new Disk(kind, image.getFingerprint()), Promises.create(obligation));
  }
}
