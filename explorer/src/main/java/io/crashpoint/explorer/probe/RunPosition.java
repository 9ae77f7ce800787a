package io.crashpoint.explorer.probe;

/**
 * How far a run has come.
 *
 * @param chosenFaultCount the faults that the run's fault policy has injected so far
 */
public record RunPosition(int stepIndex, int chosenFaultCount) {}
