package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.BlockedRunException;
import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.WatchedTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Executes runs in the order of their submission, until a time limit or a blocked run. One thread
 * submits runs and collects their results. Runs in progress are never interrupted: a library would
 * see that as a failed storage call.
 */
final class RunPool {
  /**
   * A run that outlasts the time limit and the drain timeout is an error if it has taken this many
   * times as long as the slowest finished run of its profile. Otherwise it is only long, and is
   * left out.
   */
  private static final int OVERDUE_FACTOR = 10;

  /** See {@link RunExecutor#executeRun}. */
  interface RunFunction {
    RunResult executeRun(RunTask task, CoverageMap coverage);
  }

  private final ThreadPoolExecutor threads;
  private final Duration drainTimeout;
  private final Function<RunTask, RunResult> executor;
  private final Function<RunTask, String> seedFormatter;
  private final Map<Long, WatchedTask<RunResult>> tasksByRunId = new LinkedHashMap<>();
  private final Map<Integer, Duration> longestTimesByProfile = new HashMap<>();
  private long deadlineNanos;
  private boolean blockedRunSeen;

  RunPool(
      int threadCount,
      @Nullable Duration timeLimit,
      Duration drainTimeout,
      Function<RunTask, RunResult> executor,
      Function<RunTask, String> seedFormatter) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            WatchedTask::createThread);
    deadlineNanos =
        System.nanoTime() + (timeLimit == null ? Long.MAX_VALUE / 2 : timeLimit.toNanos());
    this.drainTimeout = drainTimeout;
    this.executor = executor;
    this.seedFormatter = seedFormatter;
  }

  void submitRun(RunTask task) {
    WatchedTask<RunResult> watched =
        new WatchedTask<>(
            () -> "the run of seed " + seedFormatter.apply(task), () -> executor.apply(task));
    tasksByRunId.put(task.runId(), watched);
    threads.execute(watched);
  }

  /** Returns the result of a submitted run, or null if the pool stopped without one. */
  @Nullable RunResult waitForResult(RunTask task) throws InterruptedException {
    if (!isStopped() && System.nanoTime() - deadlineNanos >= 0) {
      stopStarting();
    }
    WatchedTask<RunResult> watched = tasksByRunId.get(task.runId());
    if (watched == null || blockedRunSeen) {
      return null;
    }
    int profileIndex = task.schedule().profileIndex();
    try {
      if (!watched.waitUntil(deadlineNanos)) {
        return isStopped() ? reportIfOverdue(task, watched) : waitForResult(task);
      }
      tasksByRunId.remove(task.runId());
      longestTimesByProfile.merge(
          profileIndex,
          watched.getElapsedTime(),
          (first, second) -> first.compareTo(second) > 0 ? first : second);
      return watched.get();
    } catch (BlockedRunException exception) {
      blockedRunSeen = true;
      tasksByRunId.remove(task.runId());
      stopStarting();
      return createError(task, String.valueOf(exception.getMessage()));
    } catch (ExecutionException exception) {
      return createError(task, String.valueOf(exception.getCause()));
    }
  }

  private @Nullable RunResult reportIfOverdue(RunTask task, WatchedTask<RunResult> watched) {
    Duration longest = longestTimesByProfile.get(task.schedule().profileIndex());
    Duration elapsed = watched.getElapsedTime();
    if (longest != null && elapsed.compareTo(longest.multipliedBy(OVERDUE_FACTOR)) < 0) {
      return null;
    }
    String comparison =
        longest == null
            ? "no earlier run of its profile has ended"
            : "the slowest earlier run of its profile took " + longest.toMillis() + " ms";
    return createError(
        task,
        watched.describeProblem(
            "outlasted the time limit and had not ended after "
                + elapsed.toMillis()
                + " ms; "
                + comparison));
  }

  private RunResult createError(RunTask task, String message) {
    return RunResult.createError(task.runId(), seedFormatter.apply(task), message);
  }

  /** Discards the runs that have not started, and gives the others the drain timeout. */
  void stopStarting() {
    if (!isStopped()) {
      Set<Runnable> discarded = new HashSet<>();
      threads.getQueue().drainTo(discarded);
      threads.shutdown();
      tasksByRunId.values().removeAll(discarded);
      deadlineNanos = System.nanoTime() + drainTimeout.toNanos();
    }
  }

  /** After {@link #stopStarting}, waits for the uncollected runs that can still end. */
  void waitForStartedRuns() throws InterruptedException {
    while (deadlineNanos - System.nanoTime() > 0
        && tasksByRunId.values().stream().anyMatch(task -> !task.isDone() && !task.isBlocked())) {
      threads.awaitTermination(100, TimeUnit.MILLISECONDS);
    }
  }

  boolean isStopped() {
    return threads.isShutdown();
  }

  boolean hasBlockedRun() {
    return blockedRunSeen;
  }
}
