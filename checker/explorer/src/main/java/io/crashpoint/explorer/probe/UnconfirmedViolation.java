package io.crashpoint.explorer.probe;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.explorer.Feature;
import io.crashpoint.model.Rule;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.trace.Digests;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.CrashContext;
import io.crashpoint.triage.probe.Prober;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A crash whose probe showed a violation.
 *
 * @param findingId that of the probe's violation
 * @param needsLaterHistory see {@link Prober.Probe}
 * @param secondCrash a crash that follows during or right after the recovery, or null
 */
public record UnconfirmedViolation(
    String findingId,
    boolean needsLaterHistory,
    CapturedCrashPoint crashPoint,
    FaultEffect effect,
    @Nullable SecondCrash secondCrash) {
  /**
   * A crash before the recovering incarnation's mutating call {@code callIndex}, counted from 0.
   */
  public record SecondCrash(int callIndex, FaultEffect effect) {}

  /** Returns the {@linkplain #createContextFeature context feature} with another {@code kind}. */
  public Feature createFeature(Feature.Kind kind) {
    return createContextFeature().withKind(kind);
  }

  /**
   * Returns the feature that records this kind of violation as attributed. Different bugs share a
   * symptom, so it also holds what was unsynced at a power loss, or else where the crash happened.
   */
  public Feature createContextFeature() {
    CallAddress address = crashPoint.address();
    List<LostEffect> lostEffects =
        effect.kind() == FaultKind.POWER_LOSS
            ? crashPoint.disk().listLostEffects(DiskModel.PORTABLE, Loss.ALL)
            : List.of();
    long context =
        lostEffects.isEmpty()
            ? CrashContext.hashCall(address)
            : lostEffects.stream()
                .mapToLong(
                    lost ->
                        Digests.combine(
                            crashPoint.roles().getRoleHash(lost.path()),
                            lost.operation() == null ? -1 : lost.operation().kind().ordinal()))
                .distinct()
                .sum();
    return new Feature(
        Feature.Kind.FINDING,
        Digests.combine(
            Feature.createFinding(findingId).hash(), context + (secondCrash == null ? 0 : 1)));
  }

  /**
   * Returns whether the probe was judged by entries that were saved after its crash point, which
   * the crash may prevent.
   */
  public boolean dependsOnLaterEvents() {
    return needsLaterHistory || findingId.startsWith(Rule.DURABLE_ENTRY_LOST.getId());
  }

  public Fault getFault() {
    return new Fault(crashPoint.address(), effect);
  }

  /** Returns the {@linkplain ProbedCrash#createSchedule schedule} of the first crash. */
  public Schedule createSchedule(Schedule planned, List<Fault> chosenFaults) {
    return new ProbedCrash(crashPoint, effect).createSchedule(planned, chosenFaults);
  }
}
