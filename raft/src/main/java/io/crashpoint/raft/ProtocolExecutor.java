package io.crashpoint.raft;

import java.util.concurrent.Executor;

/** The serial executor that owns all protocol state and runs its timers. */
public interface ProtocolExecutor extends Executor {
  /** Runs {@code task} on this executor after {@code delayMillis}. Timers are never cancelled. */
  void scheduleTask(long delayMillis, Runnable task);
}
