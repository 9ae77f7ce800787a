package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.finding.FindingId;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Decides the second crashes after one first crash by recovery alone, where it can. The cluster
 * runs only those whose recovery ends otherwise than that of the first crash and of each earlier
 * second one.
 */
final class SecondCrashFilter {
  private record Disk(FaultKind kind, long fingerprint) {}

  /** What the rest of a run depends on. A failure or a violation ends the run. */
  private sealed interface Outcome {}

  private record Failed(Event.FailureKind kind, String site) implements Outcome {}

  private record Violated(String findingId, RecoveryAnswer answer) implements Outcome {}

  /** {@code contentHash} covers the names and the bytes of the {@code files} that recovery left. */
  private record Recovered(RecoveredState state, List<FileSummary> files, long contentHash)
      implements Outcome {}

  private final Scenario scenario;
  private final Set<Disk> disks = new HashSet<>();
  private final Set<Outcome> outcomes = new HashSet<>();

  SecondCrashFilter(Scenario scenario) {
    this.scenario = scenario;
  }

  /**
   * Returns whether a recovery has a new outcome after {@code effect} on {@code disk}, for the
   * promises at {@code point}.
   */
  boolean addCrash(CapturedCrashPoint point, DiskState disk, FaultEffect effect) {
    DiskImage image =
        disk.createImage(scenario.settings().getDiskModel(effect.kind()), effect.loss());
    return disks.add(new Disk(effect.kind(), image.getFingerprint()))
        && outcomes.add(recoverImage(point, image));
  }

  long getRecoveryCount() {
    return disks.size();
  }

  private static Outcome recoverImage(CapturedCrashPoint point, DiskImage image) {
    NodeSetup setup = point.nextSetup();
    IsolatedNode.Recovery recovery =
        IsolatedNode.probeRecovery(
            setup.target(), setup.scenario(), point.address().node(), image, point.roles(), true);
    RecoveredState state = recovery.state();
    if (state == null) {
      return new Failed(Objects.requireNonNull(recovery.failure()).kind(), recovery.failureSite());
    }
    RecoveryCheck check = point.validator().checkRecovery(point.obligation(), state);
    DiskState finalDisk = recovery.points().get(recovery.points().size() - 1).disk();
    return check.violation() == null
        ? new Recovered(
            state,
            finalDisk.listFiles(),
            finalDisk.createImage(DiskModel.LINUX, Loss.NONE).getFingerprint())
        : new Violated(
            FindingId.compute(check.violation(), ""),
            ExhaustiveStrategy.createAnswer(state, check));
  }
}
