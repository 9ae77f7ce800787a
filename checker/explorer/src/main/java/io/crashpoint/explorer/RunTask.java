package io.crashpoint.explorer;

import io.crashpoint.scenario.seed.Schedule;

/**
 * One planned run.
 *
 * @param runId unique in its campaign
 * @param originClassHash the {@link StateKey#classHash} of the fault that this run adds; 0 for a
 *     fresh seed
 */
public record RunTask(long runId, Schedule schedule, long originClassHash) {
  /** Returns whether the run is scaled without a small run, so that its executor chooses one. */
  public boolean isFreshScaling() {
    return schedule.scaled() && originClassHash == 0;
  }
}
