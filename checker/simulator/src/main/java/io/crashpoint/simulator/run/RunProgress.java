package io.crashpoint.simulator.run;

import java.util.function.Supplier;

/**
 * Tells a host that the runs and probes of a thread advance, and lets it end them: the listener may
 * throw. It is called between two actions of an {@link EventQueue}, so no library sees that
 * exception.
 */
public final class RunProgress implements AutoCloseable {
  private static final ThreadLocal<Runnable> LISTENER = ThreadLocal.withInitial(() -> () -> {});

  private final Runnable previousListener = LISTENER.get();

  /** Also calls {@code listener} from each queue that this thread creates until {@link #close}. */
  public RunProgress(Runnable listener) {
    LISTENER.set(
        () -> {
          listener.run();
          previousListener.run();
        });
  }

  /** Returns a task whose queues call the calling thread's listener, on any thread. */
  public static <T> Supplier<T> bindListener(Supplier<T> task) {
    Runnable listener = LISTENER.get();
    return () -> {
      try (RunProgress unused = new RunProgress(listener)) {
        return task.get();
      }
    };
  }

  static Runnable getListener() {
    return LISTENER.get();
  }

  @Override
  public void close() {
    LISTENER.set(previousListener);
  }
}
