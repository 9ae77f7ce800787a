package io.crashpoint.sandbox.runtime;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Isolates static initializers from the run that happens to trigger them: they spend none of its
 * budget, random numbers or counters, and cannot reach a crash point.
 */
public final class StaticInitializers {
  /** Counts initializers on all threads, so that the usual answer needs no thread-local lookup. */
  private static final AtomicInteger RUNNING_COUNT = new AtomicInteger();

  private StaticInitializers() {}

  public static void enterInitializer(String className) {
    RUNNING_COUNT.incrementAndGet();
    Sandbox sandbox = Sandbox.getCurrent();
    RunState state = new RunState(className.hashCode());
    state.hashSalt = sandbox.getRunState().hashSalt;
    state.suspendedState = sandbox.saveRunState();
    state.globals.callerGlobals = JdkGlobals.getCurrent();
    sandbox.suspendTask(state);
  }

  public static void exitInitializer() {
    Sandbox sandbox = Sandbox.getCurrent();
    sandbox.restoreRunState(Objects.requireNonNull(sandbox.getRunState().suspendedState));
    RUNNING_COUNT.decrementAndGet();
  }

  /** Returns whether the calling thread is in a static initializer of a target. */
  public static boolean isRunning() {
    // A plain read suffices: a thread always sees its own increment.
    return RUNNING_COUNT.getPlain() != 0
        && Sandbox.getCurrent().getRunState().isStaticInitializer();
  }
}
