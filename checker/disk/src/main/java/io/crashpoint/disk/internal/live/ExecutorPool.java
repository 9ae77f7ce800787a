package io.crashpoint.disk.internal.live;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Gives each task an idle serial executor, as a cached thread pool gives it a thread. */
public final class ExecutorPool implements Executor {
  private final Deque<Executor> idleExecutors = new ArrayDeque<>(0);
  private final Supplier<Executor> factory;

  public ExecutorPool(Supplier<Executor> factory) {
    this.factory = factory;
  }

  @Override
  public void execute(Runnable task) {
    Executor executor = idleExecutors.isEmpty() ? factory.get() : idleExecutors.pop();
    executor.execute(
        () -> {
          task.run();
          idleExecutors.push(executor);
        });
  }
}
