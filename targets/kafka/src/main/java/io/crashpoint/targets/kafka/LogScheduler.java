package io.crashpoint.targets.kafka;

import io.crashpoint.target.TaskExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Delayed;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.server.util.Scheduler;

/** Runs the log's delayed deletions and checkpoint flushes as tasks of the simulator. */
record LogScheduler(TaskExecutor executor) implements Scheduler {
  /** Kafka's only periodic task expires producer ids, which this log never holds. */
  @Override
  public ScheduledFuture<?> schedule(
      String name, Runnable task, long delayMillis, long periodMillis) {
    if (periodMillis < 0) {
      executor.schedule(() -> runTask(task), delayMillis);
    }
    return new UnusedFuture();
  }

  /** The log only cancels the future of its periodic task, when it is closed. */
  private static final class UnusedFuture extends CompletableFuture<Void>
      implements ScheduledFuture<Void> {
    @Override
    public long getDelay(TimeUnit unit) {
      return Long.MAX_VALUE;
    }

    @Override
    public int compareTo(Delayed other) {
      return Long.compare(Long.MAX_VALUE, other.getDelay(TimeUnit.NANOSECONDS));
    }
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
