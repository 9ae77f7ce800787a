package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.Map;

/**
 * Below claim level LOG, no event shows when a library takes an install for durable. It can do so
 * once it has written the install, so the old history is then neither correct nor incorrect.
 */
final class InstallLoss {
  private static final FaultEffect KILL = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);

  private InstallLoss() {}

  /**
   * Returns whether {@code effect} loses an install that a process kill at {@code point} keeps.
   *
   * @param recovered what the cluster's node recovered; for a host, one of its groups
   */
  static boolean losesWrittenInstall(
      CapturedCrashPoint point, FaultEffect effect, RecoveredState recovered) {
    HostObligation host = point.host();
    boolean installing =
        host == null
            ? point.obligation().installIndex > recovered.lastIndex()
            : host.groups().stream().anyMatch(group -> group.obligation().installIndex > 0);
    if (!installing
        || effect.kind() != FaultKind.POWER_LOSS
        || point.validator().getClaimLevel() == ClaimLevel.LOG) {
      return false;
    }
    Map<Integer, RecoveredState> states =
        host == null ? Map.of(0, recovered) : recoverStates(point, effect);
    return recoverStates(point, KILL).entrySet().stream()
        .anyMatch(
            written ->
                written.getValue().snapshot() != null
                    && written.getValue().snapshot().index()
                        > states.getOrDefault(written.getKey(), written.getValue()).lastIndex());
  }

  private static Map<Integer, RecoveredState> recoverStates(
      CapturedCrashPoint point, FaultEffect effect) {
    IsolatedNode.Recovery recovery =
        IsolatedNode.probeRecovery(
            point.nextSetup(),
            point.address().node(),
            point
                .disk()
                .createImage(
                    point.nextSetup().scenario().settings().getDiskModel(effect.kind()),
                    effect.loss()),
            point.roles(),
            point.time().addDowntime(effect),
            /* capturePoints= */ false);
    RecoveredState state = recovery.state();
    return state == null || point.host() != null ? recovery.statesByGroup() : Map.of(0, state);
  }
}
