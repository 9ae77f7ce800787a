package io.crashpoint.scenario.step;

import java.util.List;

/**
 * The part of a scenario that a user wrote. A scripted step is retried until it does what it says;
 * a generated step is attempted once.
 *
 * @param stepCount the number of leading steps that are scripted
 * @param strict whether a scripted step that does not complete makes the run inconclusive. It is
 *     false once a search has added a fault or the shrinker has removed steps, and has no effect on
 *     the trace.
 * @param optionalFaults the addressed faults that a run need not reach: those that the file marks,
 *     or all of the profile's once a search has added a fault
 */
public record Script(int stepCount, boolean strict, List<Fault> optionalFaults) {
  public static final Script NONE = new Script(0, false);

  /** Creates a script without optional faults. */
  public Script(int stepCount, boolean strict) {
    this(stepCount, strict, List.of());
  }
}
