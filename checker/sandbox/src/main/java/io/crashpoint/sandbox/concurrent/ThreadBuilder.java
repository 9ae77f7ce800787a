package io.crashpoint.sandbox.concurrent;

/** Replaces {@code Thread.Builder}. */
public interface ThreadBuilder {
  ThreadBuilder name(String name);

  ThreadBuilder name(String prefix, long start);

  ThreadBuilder inheritInheritableThreadLocals(boolean inherit);

  ThreadBuilder uncaughtExceptionHandler(SimulatedThread.UncaughtExceptionHandler handler);

  SimulatedThread unstarted(Runnable task);

  default SimulatedThread start(Runnable task) {
    SimulatedThread thread = unstarted(task);
    thread.start();
    return thread;
  }

  SimulatedThreadFactory factory();

  /** Replaces {@code Thread.Builder.OfPlatform}. */
  interface OfPlatform extends ThreadBuilder {
    @Override
    OfPlatform name(String name);

    @Override
    OfPlatform name(String prefix, long start);

    @Override
    OfPlatform inheritInheritableThreadLocals(boolean inherit);

    @Override
    OfPlatform uncaughtExceptionHandler(SimulatedThread.UncaughtExceptionHandler handler);

    OfPlatform group(SimulatedThreadGroup group);

    OfPlatform daemon(boolean isDaemon);

    default OfPlatform daemon() {
      return daemon(true);
    }

    OfPlatform priority(int priority);

    OfPlatform stackSize(long byteCount);
  }

  /** Replaces {@code Thread.Builder.OfVirtual}. */
  interface OfVirtual extends ThreadBuilder {
    @Override
    OfVirtual name(String name);

    @Override
    OfVirtual name(String prefix, long start);

    @Override
    OfVirtual inheritInheritableThreadLocals(boolean inherit);

    @Override
    OfVirtual uncaughtExceptionHandler(SimulatedThread.UncaughtExceptionHandler handler);
  }
}
