package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.StateKey;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.trace.Digests;
import io.crashpoint.triage.probe.CrashContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Proposes a slow call at the first call of each kind and file role in the recovery from one crash
 * of a sweep. Messages and timers then reach the node at that call, whatever the timing of the
 * script. Recoveries with the same sequence of such calls and the same history get equal keys, and
 * the campaign makes one run for each key.
 */
final class RecoveryDelays {
  /** Long enough for the node's own election timer, which may be twice the timeout. */
  private static final int DELAY_ELECTION_TIMEOUTS = 3;

  private record Call(CallAddress address, int stepIndex) {}

  private final CallAddress crash;
  private final FaultEffect delay;
  private final List<Call> calls = new ArrayList<>();
  private final List<CorpusCandidate> candidates = new ArrayList<>();
  private long recoveryHash;

  RecoveryDelays(Scenario scenario, int profileIndex, CallAddress crash) {
    this.crash = crash;
    recoveryHash = Digests.combine(profileIndex, crash.node());
    delay =
        new FaultEffect(
            FaultKind.SLOW_CALL,
            Loss.ALL,
            scenario
                .settings()
                .getValue(EnvironmentSettings.ELECTION_TIMEOUT)
                .multipliedBy(DELAY_ELECTION_TIMEOUTS),
            Nodes.NONE);
  }

  void addCall(CallAddress address, int stepIndex) {
    if (address.node() == crash.node()
        && address.incarnation() == crash.incarnation() + 1
        && address.phase() == Phase.RECOVERY
        && address.occurrence() == 1
        && address.isJdkIndependent()) {
      calls.add(new Call(address, stepIndex));
      recoveryHash = Digests.combine(recoveryHash, CrashContext.hashCall(address));
    }
  }

  /** Called when {@code node} has recovered, with the model's {@code check} of its state. */
  void finishRecovery(int node, RecoveryCheck check) {
    if (node != crash.node()) {
      return;
    }
    long key = Digests.combine(recoveryHash, check.installedHistory() ? 1 : 0);
    for (Call call : calls) {
      key = Digests.combine(key, 1);
      candidates.add(
          new CorpusCandidate(
              new StateKey(key, key), new Fault(call.address(), delay), call.stepIndex()));
    }
    calls.clear();
  }

  List<CorpusCandidate> getCandidates() {
    return candidates;
  }
}
