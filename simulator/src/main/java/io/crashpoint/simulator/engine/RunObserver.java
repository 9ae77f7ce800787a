package io.crashpoint.simulator.engine;

import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import org.jspecify.annotations.Nullable;

/** Watches a run. Only {@link #chooseFault} can change it. */
public interface RunObserver {
  RunObserver NONE = new RunObserver() {};

  default void onStep(int stepIndex, long timeMicros) {}

  /** Called after the validator has consumed the event. */
  default void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {}

  default void onCrashPoint(CrashPoint point) {}

  /**
   * Returns a fault to inject at {@code point}, or null. It is called after {@link #onCrashPoint},
   * where the scenario injects nothing. The scenario with each chosen fault appended as an
   * addressed fault has the same trace.
   */
  default @Nullable FaultEffect chooseFault(CrashPoint point) {
    return null;
  }

  default void onFault(InjectedFault fault) {}

  /** Called with the model's judgement of a finished recovery, before its event. */
  default void onRecovery(int node, RecoveredState state, RecoveryCheck check) {}
}
