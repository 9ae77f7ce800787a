package io.crashpoint.explorer.strategy;

import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.CrashPoint;
import org.jspecify.annotations.Nullable;

/**
 * Selects faults while a run executes. A planned fault costs a run and a round; a chooser tries
 * dozens in one run.
 */
interface FaultChooser {
  FaultChooser NONE = point -> null;

  /** Returns the fault to inject at {@code point}, or null. */
  @Nullable FaultEffect chooseFault(CrashPoint point);
}
