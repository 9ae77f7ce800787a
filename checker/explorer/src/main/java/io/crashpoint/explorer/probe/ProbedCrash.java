package io.crashpoint.explorer.probe;

import io.crashpoint.scenario.seed.Branch;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A crash with {@code effect} at {@code crashPoint}, whose recovery a probe executes.
 *
 * @param secondCrash a crash during or at the end of that recovery, or null
 */
public record ProbedCrash(
    CapturedCrashPoint crashPoint, FaultEffect effect, @Nullable Fault secondCrash) {
  public ProbedCrash(CapturedCrashPoint crashPoint, FaultEffect effect) {
    this(crashPoint, effect, null);
  }

  /** Adds {@code crash} at {@code point} of the recovery. */
  ProbedCrash withSecondCrash(IsolatedNode.RecoveryPoint point, FaultEffect crash) {
    int node = crashPoint.address().node();
    int incarnation = crashPoint.address().incarnation() + 1;
    CallAddress call = point.nextCall();
    CallAddress address = call == null ? CallAddress.createRecoveryEnd(node, incarnation) : call;
    return new ProbedCrash(crashPoint, effect, new Fault(address, crash));
  }

  /**
   * Returns {@code planned} with the {@code chosenFaults} that precede the crash, the crash, and
   * steps in which the node recovers before the run ends or replaces its disk. The probe had no
   * masks, so they end at the crash.
   */
  public Schedule createSchedule(Schedule planned, List<Fault> chosenFaults) {
    List<Mask> masks = new ArrayList<>(planned.masks());
    if (!masks.isEmpty()) {
      masks.add(Mask.createUnmasking(crashPoint.address()));
    }
    return planned
        .withMasks(masks)
        .withAddedFaults(chosenFaults.subList(0, crashPoint.chosenFaultCount()))
        .withFault(
            new Fault(crashPoint.address(), effect),
            new Branch(crashPoint.stepIndex() + 1, crashPoint.address().node(), 0))
        .withAddedFaults(secondCrash == null ? List.of() : List.of(secondCrash));
  }
}
