package io.crashpoint.targets.raft;

import io.crashpoint.raft.ProtocolExecutor;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.TaskExecutor;
import java.util.concurrent.Executor;

/** The executors of one process, which all of its Raft nodes share. */
record RaftExecutors(ProtocolExecutor protocol, Executor log, Executor snapshot, Executor apply) {
  static RaftExecutors create(ProcessEnvironment environment) {
    TaskExecutor executor = environment.getProtocolExecutor();
    return new RaftExecutors(
        new ProtocolExecutor() {
          @Override
          public void execute(Runnable task) {
            executor.execute(task);
          }

          @Override
          public void scheduleTask(long delayMillis, Runnable task) {
            executor.schedule(task, delayMillis);
          }
        },
        environment.createBackgroundExecutor("log"),
        environment.createBackgroundExecutor("snapshot"),
        environment.createBackgroundExecutor("apply"));
  }
}
