package io.crashpoint.explorer;

import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.scenario.FaultEffect;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults into a fresh run as it goes. A guided run repeats its parent to try one fault;
 * this tries dozens in one run, without waiting for a round.
 */
interface FaultChooser {
  FaultChooser NONE = point -> null;

  /** Returns the fault to inject at {@code point}, or null. */
  @Nullable FaultEffect chooseFault(CrashPoint point);
}
