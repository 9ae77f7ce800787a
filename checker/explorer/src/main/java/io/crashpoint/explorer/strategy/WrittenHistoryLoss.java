package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.Loss;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.Map;

/**
 * Below claim level LOG, no event shows when a library takes an install, or an entry that it has
 * added by itself, for durable. It can do so once it has written them, so a history without them is
 * then neither correct nor incorrect.
 */
final class WrittenHistoryLoss {
  private static final FaultEffect KILL = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);

  private WrittenHistoryLoss() {}

  /**
   * Returns whether {@code effect} loses a part of the history that a process kill at {@code point}
   * keeps.
   *
   * @param recovered what the cluster's node recovered; for a host, one of its groups
   */
  static boolean losesWrittenHistory(
      CapturedCrashPoint point, FaultEffect effect, RecoveredState recovered) {
    HostObligation host = point.host();
    ClaimLevel level = point.validator().getClaimLevel();
    boolean mayHoldUnseenHistory =
        level != ClaimLevel.MESSAGES
            || (host == null
                ? mayHoldUnseenHistory(point.obligation(), recovered.lastIndex())
                : host.groups().stream()
                    .anyMatch(group -> mayHoldUnseenHistory(group.obligation(), 0)));
    if (level == ClaimLevel.LOG || effect.kind() != FaultKind.POWER_LOSS || !mayHoldUnseenHistory) {
      return false;
    }
    Map<Integer, RecoveredState> states =
        host == null ? Map.of(0, recovered) : recoverStates(point, effect);
    return recoverStates(point, KILL).entrySet().stream()
        .anyMatch(
            written ->
                written.getValue().lastIndex()
                    > states.getOrDefault(written.getKey(), written.getValue()).lastIndex());
  }

  /** The decoded messages show every other entry of a follower. */
  private static boolean mayHoldUnseenHistory(RecoveryObligation obligation, long lastIndex) {
    return obligation.installIndex > lastIndex || obligation.logBound.undecodedProposalCount() >= 0;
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
