package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunTask;
import io.crashpoint.scenario.seed.Schedule;

/** A run that is queued; {@code classKey} becomes its {@link RunTask#originClassHash}. */
public record PlannedRun(Schedule schedule, long classKey) {}
