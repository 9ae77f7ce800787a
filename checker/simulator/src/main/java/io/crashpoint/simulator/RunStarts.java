package io.crashpoint.simulator;

import java.util.function.Supplier;

/** Reports each run that a thread starts, so that a host can time the runs of any task. */
public final class RunStarts implements AutoCloseable {
  private static final ThreadLocal<Runnable> LISTENER = ThreadLocal.withInitial(() -> () -> {});

  private final Runnable previousListener = LISTENER.get();

  /** Also calls {@code listener} before each run on the calling thread, until {@link #close}. */
  public RunStarts(Runnable listener) {
    LISTENER.set(
        () -> {
          listener.run();
          previousListener.run();
        });
  }

  /** Returns a task whose runs are reported to the calling thread's listener, on any thread. */
  public static <T> Supplier<T> bindListener(Supplier<T> task) {
    Runnable listener = LISTENER.get();
    return () -> {
      try (RunStarts unused = new RunStarts(listener)) {
        return task.get();
      }
    };
  }

  public static void reportStart() {
    LISTENER.get().run();
  }

  @Override
  public void close() {
    LISTENER.set(previousListener);
  }
}
