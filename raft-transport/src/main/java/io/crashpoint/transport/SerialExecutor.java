package io.crashpoint.transport;

import io.crashpoint.raft.ProtocolExecutor;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One thread. An exception that escapes a task goes to {@code failureHandler}. */
public final class SerialExecutor implements ProtocolExecutor {
  private final DefaultEventExecutor executor;
  private final Consumer<Throwable> failureHandler;
  private volatile long taskStartNanos;
  private volatile boolean taskRunning;

  public SerialExecutor(String name, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    executor = new DefaultEventExecutor(new DefaultThreadFactory(name, true));
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runGuarded(task));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled.
  public void scheduleTask(long delayMillis, Runnable task) {
    executor.schedule(() -> runGuarded(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns for how long the current task has run, or 0 if there is none. */
  public long getTaskMillis() {
    return taskRunning ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - taskStartNanos) : 0;
  }

  /** Ends the thread after the queued tasks, and drops the timers. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the thread.
  public void stopThread() {
    executor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private void runGuarded(Runnable task) {
    taskStartNanos = System.nanoTime();
    taskRunning = true;
    try {
      task.run();
    } catch (Throwable cause) {
      failureHandler.accept(cause);
    } finally {
      taskRunning = false;
    }
  }
}
