package io.crashpoint.explorer;

import io.crashpoint.simulator.scenario.Fault;

/**
 * A fault that may deserve a run of its own, on top of the schedule that found it.
 *
 * @param signatures from coarse to fine; the first unknown one sets the priority. Empty if the
 *     fault must be run regardless.
 * @param stepIndex the step during which the fault's storage call is made
 */
public record Discovery(long[] signatures, Fault fault, int stepIndex) {
  /** The most signatures that a discovery has. */
  public static final int LEVEL_COUNT = 3;
}
