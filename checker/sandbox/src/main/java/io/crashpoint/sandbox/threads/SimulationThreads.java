package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Inspects the platform threads that execute on behalf of a simulation's own thread. */
public final class SimulationThreads {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private SimulationThreads() {}

  /**
   * Returns the thread that executes the run of {@code simulationThread} at this moment, or null
   * while that is changing, or while it waits for a parallel simulation.
   */
  public static @Nullable Thread findExecutingThread(Thread simulationThread) {
    Thread thread =
        LockSupport.getBlocker(simulationThread) instanceof PlatformEngine engine
            ? engine.getExecutingThread()
            : simulationThread;
    if (thread != null && LockSupport.getBlocker(thread) instanceof LargeStack stack) {
      thread = stack.getExecutingThread();
    }
    return thread == null || SharedLocks.isWaiting(thread) ? null : thread;
  }

  /** Returns the CPU time of the calling thread, and of the simulated threads of its ended runs. */
  public static long getCpuNanos() {
    return THREADS.getCurrentThreadCpuTime() + Sandbox.getCurrent().getDelegatedCpuNanos();
  }

  /** Returns whether a simulated thread needs no platform thread, which makes a switch cheap. */
  public static boolean hasContinuations() {
    return Engine.HAS_CONTINUATIONS;
  }

  static long readCpuNanos(Thread thread) {
    return THREADS.getThreadCpuTime(thread.getId());
  }
}
