package io.crashpoint.targets.kafka;

import io.crashpoint.target.TaskExecutor;
import java.util.concurrent.ScheduledFuture;
import org.apache.kafka.server.util.Scheduler;
import org.jspecify.annotations.Nullable;

/** Runs the log's delayed deletions and checkpoint flushes as tasks of the simulator. */
record LogScheduler(TaskExecutor executor) implements Scheduler {
  /** Kafka's only periodic task expires producer ids, which this log never holds. */
  @Override
  public @Nullable ScheduledFuture<?> schedule(
      String name, Runnable task, long delayMillis, long periodMillis) {
    if (periodMillis < 0) {
      executor.schedule(() -> runTask(task), delayMillis);
    }
    // The log uses a future only when it is closed, and a simulated node never is.
    return null;
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException ignored) {
      // KafkaScheduler only logs it. Stopping the node would hide what follows the failure.
    }
  }

  @Override
  public void startup() {}

  @Override
  public void shutdown() {}

  @Override
  public void resizeThreadPool(int threadCount) {}
}
