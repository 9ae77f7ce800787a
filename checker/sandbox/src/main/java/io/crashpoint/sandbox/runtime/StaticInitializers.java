package io.crashpoint.sandbox.runtime;

import java.util.Objects;

/**
 * Isolates static initializers from the run that happens to trigger them: they spend none of its
 * budget, random numbers or counters, and cannot reach a crash point.
 */
public final class StaticInitializers {
  /** Counts initializers on all threads, so that the usual answer needs no thread-local lookup. */
  private static int runningCount;

  private StaticInitializers() {}

  public static void enterInitializer(String className) {
    addToRunningCount(1);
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
    addToRunningCount(-1);
  }

  private static synchronized void addToRunningCount(int difference) {
    runningCount += difference;
  }

  /** Returns whether the calling thread is in a static initializer of a target. */
  public static boolean isRunning() {
    // A plain read suffices: a thread always sees its own increment. Every constructor of a
    // target gets here, so the compilers would inline an atomic variable's handle into each.
    return runningCount != 0 && Sandbox.getCurrent().getRunState().isStaticInitializer();
  }
}
