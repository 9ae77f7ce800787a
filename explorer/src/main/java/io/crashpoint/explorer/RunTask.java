package io.crashpoint.explorer;

import io.crashpoint.scenario.seed.Schedule;

/**
 * One planned run.
 *
 * @param runId counts the campaign's runs, from 0
 * @param round the round that holds it, which fixes the {@link CoverageMap} that it may use
 * @param originSignature the {@link Signature#classHash} of the fault that this run adds; 0 for a
 *     fresh seed
 */
public record RunTask(long runId, int round, Schedule schedule, long originSignature) {}
