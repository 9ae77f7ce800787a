package io.crashpoint.explorer.strategy;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.explorer.probe.ProbedCrash;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.Prober;

/** Judges a sweep's crash whose disk a step replaced before the node had recovered from it. */
record ReplacedDiskCheck(Scenario scenario, CrashRecoverer recoverer) {
  /** Judges the crash by recovery alone, whose violation no run of this script can confirm. */
  RecoveryAnswer recoverReplacedDisk(CapturedCrashPoint point, FaultEffect effect) {
    HostObligation host = point.host();
    if (host != null) {
      return recoverHost(point, host, effect);
    }
    RecoveredCrash recovered = recoverer.recoverCrash(new ProbedCrash(point, effect));
    RecoveredState state = recovered.recovery().state();
    if (state == null || recovered.recovery().workload().findProblem(point.workload()) != null) {
      return judgeFailure(point, effect);
    }
    return judgeState(point, state, point.validator().checkRecovery(point.obligation(), state));
  }

  /** A host reports no state of its own, so each replica is judged by the model of its group. */
  private RecoveryAnswer recoverHost(
      CapturedCrashPoint point, HostObligation host, FaultEffect effect) {
    IsolatedNode.Recovery recovery =
        point.checkWorkloads(recoverer.recoverHost(new ProbedCrash(point, effect)));
    if (recovery.state() == null) {
      return judgeFailure(point, effect);
    }
    RecoveryAnswer answer = null;
    for (HostObligation.Group group : host.groups()) {
      RecoveredState state = recovery.statesByGroup().get(group.number());
      if (state != null) {
        RecoveryCheck check = group.validator().checkRecovery(group.obligation(), state);
        if (check.violation() != null) {
          return RecoveryAnswer.DISK_REPLACED;
        }
        answer =
            answer == null
                ? judgeState(point, state, check)
                : answer.combineAnswers(check.data(), check.voters());
      }
    }
    return answer == null ? RecoveryAnswer.UNREPORTED : answer;
  }

  /** A node with a damaged disk may refuse to start. */
  private RecoveryAnswer judgeFailure(CapturedCrashPoint point, FaultEffect effect) {
    return createProber().probeCrash(point, effect).findingId().isEmpty()
        ? RecoveryAnswer.START_REFUSED
        : RecoveryAnswer.DISK_REPLACED;
  }

  private static RecoveryAnswer judgeState(
      CapturedCrashPoint point, RecoveredState state, RecoveryCheck check) {
    if (check.violation() != null) {
      return RecoveryAnswer.DISK_REPLACED;
    }
    return point.nextSetup().hasWorkload()
        ? RecoveryAnswer.WORKLOAD_UNCHECKED
        : ExhaustiveStrategy.createAnswer(state, check);
  }

  /** Returns whether no crash in the first crash's recovery leads to a violation. */
  boolean survivesSecondCrashes(CapturedCrashPoint point, FaultEffect firstEffect) {
    DiskModel model = scenario.settings().getDiskModel();
    Prober prober = createProber();
    return prober.probeCrash(point, firstEffect).points().stream()
        .map(point::withRecoveryPoint)
        .allMatch(
            second ->
                CrashContext.listCrashes(second.disk(), model).stream()
                    .allMatch(effect -> prober.probeCrash(second, effect).findingId().isEmpty()));
  }

  private Prober createProber() {
    return new Prober(scenario, /* reuseRecoveries= */ true, /* capturePoints= */ true);
  }
}
