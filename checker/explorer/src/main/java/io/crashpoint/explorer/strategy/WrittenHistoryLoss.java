package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.model.Answer;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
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
   * Returns {@code answer} with unknown data if {@code effect} loses a part of the history that a
   * process kill at {@code point} keeps, and with unknown voters if that part has other voters.
   *
   * @param recovered what the cluster's node recovered; for a host, one of its groups
   */
  static RecoveryAnswer addLoss(
      RecoveryAnswer answer,
      CapturedCrashPoint point,
      FaultEffect effect,
      RecoveredState recovered) {
    HostObligation host = point.host();
    ClaimLevel level = point.validator().getClaimLevel();
    boolean mayHoldUnseenHistory =
        level != ClaimLevel.MESSAGES
            || (host == null
                ? mayHoldUnseenHistory(point.obligation(), recovered.lastIndex())
                : host.groups().stream()
                    .anyMatch(group -> mayHoldUnseenHistory(group.obligation(), 0)));
    if (level == ClaimLevel.LOG
        || effect.kind() != FaultKind.POWER_LOSS
        || !mayHoldUnseenHistory
        || (answer.data() != Answer.CORRECT && answer.voters() != Answer.CORRECT)) {
      return answer;
    }
    Map<Integer, RecoveredState> states =
        host == null ? Map.of(0, recovered) : recoverStates(point, effect);
    RecoveryAnswer result = answer;
    for (Map.Entry<Integer, RecoveredState> written : recoverStates(point, KILL).entrySet()) {
      RecoveredState state = states.get(written.getKey());
      if (state != null && written.getValue().lastIndex() > state.lastIndex()) {
        result =
            result.combineAnswers(
                Answer.UNKNOWN,
                lacksConfiguration(state, written.getValue()) ? Answer.UNKNOWN : Answer.CORRECT);
      }
    }
    return result;
  }

  /** Returns whether {@code written} has other voters than {@code state} after the latter's end. */
  private static boolean lacksConfiguration(RecoveredState state, RecoveredState written) {
    Configuration actual = state.configuration();
    SnapshotMetadata snapshot = written.snapshot();
    return !actual.equals(written.configuration())
        || (snapshot != null
            && snapshot.index() > state.lastIndex()
            && !actual.equals(snapshot.configuration()))
        || written.entries().stream()
            .filter(entry -> entry.index() > state.lastIndex() && entry.configuration() != null)
            .anyMatch(entry -> !actual.equals(entry.configuration()));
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
