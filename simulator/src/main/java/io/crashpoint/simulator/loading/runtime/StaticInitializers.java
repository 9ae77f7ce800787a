package io.crashpoint.simulator.loading.runtime;

import io.crashpoint.simulator.loading.Sandbox;
import java.util.Objects;

/**
 * Isolates static initializers from the run that happens to trigger them: they spend none of its
 * budget, random numbers or counters, and cannot reach a crash point.
 */
public final class StaticInitializers {
  private StaticInitializers() {}

  public static void enterInitializer(String className) {
    Sandbox sandbox = Sandbox.getCurrent();
    RunState state = new RunState(className.hashCode());
    state.suspendedState = sandbox.saveRunState();
    sandbox.suspendTask(state);
  }

  public static void exitInitializer() {
    Sandbox sandbox = Sandbox.getCurrent();
    sandbox.restoreRunState(Objects.requireNonNull(sandbox.getRunState().suspendedState));
  }
}
