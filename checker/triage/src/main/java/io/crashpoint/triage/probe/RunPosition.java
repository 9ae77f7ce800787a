package io.crashpoint.triage.probe;

/**
 * The current step and fault count of a run.
 *
 * @param chosenFaultCount the faults that the run's fault policy has injected so far
 */
public record RunPosition(int stepIndex, int chosenFaultCount) {}
