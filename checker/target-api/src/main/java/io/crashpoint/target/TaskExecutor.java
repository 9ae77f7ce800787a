package io.crashpoint.target;

import java.util.concurrent.Executor;

/** Runs the tasks of one incarnation, one at a time, in the order in which they become due. */
public interface TaskExecutor extends Executor {
  /** Runs {@code task} after {@code delayMillis} on the node's clock. */
  void schedule(Runnable task, long delayMillis);
}
