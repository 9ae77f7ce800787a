package io.crashpoint.explorer.strategy;

import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.run.ExpectedReplica;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** All that the recovery after a crash, and its check, depend on. */
record CrashKey(Disk disk, Promises promises) {
  /**
   * A disk of one node in one run.
   *
   * @param variantIndex separates the disks of one fingerprint that differ in a modification time
   *     or an inode number which their recovery reads
   */
  record Disk(FaultKind kind, long fingerprint, int variantIndex) {}

  /** The next start of the node, which an upgrade, a reconfiguration or a clock jump changes. */
  record Restart(
      LoadedTarget target,
      Settings settings,
      Map<String, String> library,
      long wallClockOffsetMillis) {
    static Restart create(CapturedCrashPoint point) {
      NodeSetup setup = point.nextSetup();
      return new Restart(
          setup.target(),
          setup.scenario().settings(),
          setup.scenario().library(),
          point.time().wallClockOffsetMillis());
    }
  }

  record Promises(
      int node,
      Restart restart,
      RecoveryObligation.LowerBounds bounds,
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
                  .map(group -> create(point, group.obligation(), group.workload(), List.of()))
                  .toList();
      return create(point, point.obligation(), point.workload(), groups);
    }

    private static Promises create(
        CapturedCrashPoint point,
        RecoveryObligation obligation,
        WorkloadObligation workload,
        List<Promises> groups) {
      return new Promises(
          obligation.node,
          Restart.create(point),
          obligation.getLowerBounds(),
          workload,
          point.nextSetup().replicas(),
          groups);
    }
  }
}
