package io.crashpoint.explorer;

import io.crashpoint.scenario.step.Fault;

/**
 * A fault that may deserve a run of its own, on top of the schedule that found it.
 *
 * @param signatures its class and then its signature. An unknown signature earns a run, and the
 *     classes that had the fewest runs go first. Empty if the fault must be run regardless.
 * @param stepIndex the step during which the fault's storage call is made
 */
public record CorpusCandidate(long[] signatures, Fault fault, int stepIndex) {}
