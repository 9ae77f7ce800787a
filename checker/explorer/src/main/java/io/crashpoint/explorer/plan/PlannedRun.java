package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;

/** A run that is queued; {@code classKey} becomes its {@link RunTask#originClassHash}. */
public record PlannedRun(Schedule schedule, long classKey) {
  /** Returns whether this run of a sweep comes from a {@link CorpusCandidate#isRecoveryDelay}. */
  boolean delaysRecovery() {
    return schedule.faults().stream()
        .anyMatch(fault -> fault.effect().kind() == FaultKind.SLOW_CALL);
  }
}
