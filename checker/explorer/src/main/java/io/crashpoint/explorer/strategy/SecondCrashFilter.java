package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.explorer.SharedRecoveries;
import io.crashpoint.explorer.SharedRecoveries.Outcome;
import io.crashpoint.explorer.SharedRecoveries.Recovery;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.node.WorkloadTrace;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides the second crashes after one first crash by recovery alone, where it can. The cluster
 * need not run a crash whose recovery keeps the node's promises, and ends as that of the first
 * crash or of an earlier second one.
 */
final class SecondCrashFilter {
  /** After the recovery, hundreds of losses at one call can give one violating {@code state}. */
  private record ViolatingCrash(CallAddress address, FaultKind kind, RecoveredState state) {}

  private final Scenario scenario;
  private final SharedRecoveries sharedRecoveries;

  private final Map<CrashKey.Disk, Recovery> outcomesByDisk = new HashMap<>();

  private final Set<CrashKey> crashes = new HashSet<>();
  private final Set<Outcome> testedOutcomes = new HashSet<>();
  private final Set<ViolatingCrash> testedViolations = new HashSet<>();
  private boolean isolationValid;
  private long recoveryCount;

  SecondCrashFilter(Scenario scenario, SharedRecoveries sharedRecoveries) {
    this.sharedRecoveries = sharedRecoveries;
    this.scenario = scenario;
  }

  /**
   * Adds {@code crash}, which {@code point} follows. Unless its recovery alone gives {@code
   * clusterState}, no other recovery alone replaces a run.
   */
  void addFirstCrash(
      CapturedCrashPoint point, InjectedFault crash, @Nullable RecoveredState clusterState) {
    // An outcome has one state, so the cluster runs every second crash of a host.
    if (point.host() != null) {
      return;
    }
    DiskImage image = createImage(crash.disk(), crash.effect());
    findOutcome(point, crash.effect(), image)
        .filter(outcome -> outcome.state().equals(clusterState))
        .ifPresent(testedOutcomes::add);
    isolationValid = !testedOutcomes.isEmpty();
  }

  /** Returns whether the cluster must run the crash with {@code effect} at {@code point}. */
  boolean addSecondCrash(CapturedCrashPoint point, FaultEffect effect) {
    DiskImage image = createImage(point.disk(), effect);
    if (!crashes.add(CrashKey.create(effect.kind(), image, point))) {
      return false;
    }
    return !isolationValid
        || findOutcome(point, effect, image)
            .map(outcome -> addOutcome(point, effect, outcome))
            .orElse(true);
  }

  /** Returns whether no run of the cluster has tested {@code outcome} yet. */
  private boolean addOutcome(CapturedCrashPoint point, FaultEffect effect, Outcome outcome) {
    if (keepsPromises(point, outcome)) {
      return testedOutcomes.add(outcome);
    }
    return point.address().phase() == Phase.RECOVERY
        || testedViolations.add(
            new ViolatingCrash(point.address(), effect.kind(), outcome.state()));
  }

  /** Returns the state that recovery alone gives after the crash, or null if it fails. */
  @Nullable RecoveredState findRecoveredState(CapturedCrashPoint point, FaultEffect effect) {
    return findOutcome(point, effect, createImage(point.disk(), effect))
        .map(Outcome::state)
        .orElse(null);
  }

  private static boolean keepsPromises(CapturedCrashPoint point, Outcome outcome) {
    return point.validator().checkRecovery(point.obligation(), outcome.state()).violation() == null;
  }

  long getRecoveryCount() {
    return recoveryCount;
  }

  private DiskImage createImage(DiskState disk, FaultEffect effect) {
    return disk.createImage(scenario.settings().getDiskModel(effect.kind()), effect.loss());
  }

  private Optional<Outcome> findOutcome(
      CapturedCrashPoint point, FaultEffect effect, DiskImage image) {
    return outcomesByDisk
        .computeIfAbsent(
            new CrashKey.Disk(effect.kind(), image.getFingerprint()),
            disk ->
                sharedRecoveries.findRecovery(
                    point.nextSetup(),
                    point.address().node(),
                    effect.kind(),
                    image,
                    () -> recoverImage(point, effect, image)))
        .findOutcome(point.workload());
  }

  private static IsolatedNode.Recovery probeRecovery(
      CapturedCrashPoint point, FaultEffect effect, DiskImage image) {
    NodeSetup setup = point.nextSetup();
    return IsolatedNode.probeRecovery(
        setup,
        point.address().node(),
        image,
        point.roles(),
        point.time().addDowntime(effect),
        /* capturePoints= */ true);
  }

  private Recovery recoverImage(CapturedCrashPoint point, FaultEffect effect, DiskImage image) {
    recoveryCount++;
    IsolatedNode.Recovery recovery = probeRecovery(point, effect, image);
    RecoveredState state = recovery.state();
    if (state == null) {
      return obligation -> Optional.empty();
    }
    DiskState finalDisk = recovery.points().get(recovery.points().size() - 1).disk();
    Outcome outcome =
        Outcome.create(
            state, finalDisk.listFiles(), finalDisk.createImage(DiskModel.LINUX, Loss.NONE));
    WorkloadTrace workload = recovery.workload();
    return obligation ->
        workload.findProblem(obligation) == null ? Optional.of(outcome) : Optional.empty();
  }
}
