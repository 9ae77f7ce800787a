package io.crashpoint.simulator.fault;

import io.crashpoint.scenario.step.FaultEffect;
import org.jspecify.annotations.Nullable;

/** Adds faults to a run, beside those of its scenario. */
@FunctionalInterface
public interface FaultPolicy {
  FaultPolicy NONE = point -> null;

  /**
   * Returns a fault to inject at {@code point}, or null. It is called after the run's listener has
   * seen {@code point}, and only where the scenario injects nothing. The scenario with each chosen
   * fault appended as an addressed fault has the same trace.
   */
  @Nullable FaultEffect chooseFault(CrashPoint point);
}
