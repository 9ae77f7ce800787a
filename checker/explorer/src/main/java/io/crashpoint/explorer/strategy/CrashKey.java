package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.run.ExpectedReplica;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.Comparator;
import java.util.List;

/** All that the recovery after a crash, and its check, depend on. */
record CrashKey(Disk disk, Promises promises) {
  record Disk(FaultKind kind, long fingerprint) {}

  record Promises(
      int node,
      Entry requiredDurable,
      Entry acknowledged,
      Vote vote,
      WorkloadObligation workload,
      List<ExpectedReplica> replicas,
      List<Promises> groups) {
    static Promises create(CapturedCrashPoint point) {
      HostObligation host = point.host();
      List<Promises> groups =
          host == null
              ? List.of()
              : host.groups().stream()
                  .sorted(Comparator.comparingInt(HostObligation.Group::number))
                  .map(group -> create(point, group.obligation(), List.of()))
                  .toList();
      return create(point, point.obligation(), groups);
    }

    private static Promises create(
        CapturedCrashPoint point, RecoveryObligation obligation, List<Promises> groups) {
      return new Promises(
          obligation.node,
          obligation.requiredDurable,
          obligation.acknowledged,
          obligation.vote,
          point.workload(),
          point.nextSetup().replicas(),
          groups);
    }
  }

  static CrashKey create(FaultKind kind, DiskImage image, CapturedCrashPoint point) {
    return new CrashKey(new Disk(kind, image.getFingerprint()), Promises.create(point));
  }
}
