package io.crashpoint.explorer.probe;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.finding.FindingId;
import io.crashpoint.scenario.seed.Branch;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A crash whose probe showed a violation.
 *
 * @param findingId that of the probe's violation
 * @param secondCrash a crash that follows during or right after the recovery, or null
 */
public record UnconfirmedViolation(
    String findingId,
    CapturedCrashPoint crashPoint,
    FaultEffect effect,
    @Nullable SecondCrash secondCrash) {
  /**
   * A crash before the recovering incarnation's mutating call {@code callIndex}, counted from 0.
   */
  public record SecondCrash(int callIndex, FaultEffect effect) {}

  /** Returns the finding's feature with another {@code kind}. */
  public Feature createFeature(Feature.Kind kind) {
    return FindingId.createFeature(findingId).withKind(kind);
  }

  public Fault getFault() {
    return new Fault(crashPoint.address(), effect);
  }

  /**
   * Returns {@code planned} with the {@code chosenFaults} that precede the crash, the crash, and
   * steps in which the node recovers before the run ends or replaces its disk.
   */
  public Schedule createSchedule(Schedule planned, List<Fault> chosenFaults) {
    return planned
        .withAddedFaults(chosenFaults.subList(0, crashPoint.chosenFaultCount()))
        .withFault(
            getFault(), new Branch(crashPoint.stepIndex() + 1, crashPoint.address().node(), 0));
  }
}
