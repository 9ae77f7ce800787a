package io.crashpoint.simulator.engine;

import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;

/** Watches a run without changing it. */
public interface RunObserver {
  RunObserver NONE = new RunObserver() {};

  default void onStep(int stepIndex, long timeMicros) {}

  /** Called after the validator has consumed the event. */
  default void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {}

  default void onCrashPoint(CrashPoint point) {}

  default void onFault(InjectedFault fault) {}

  /** Called with the model's judgement of a finished recovery, before its event. */
  default void onRecovery(int node, RecoveredState state, RecoveryCheck check) {}
}
