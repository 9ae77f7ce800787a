package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.Planner;
import io.crashpoint.explorer.plan.Round;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs a campaign on the threads of this process. */
public final class LocalRunner {
  /**
   * Wall-clock time after which one run counts as an error: it blocks, or loops where no budget
   * counts.
   */
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(30);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** Is told of each closed round, in order, on the calling thread. */
  public interface RoundListener {
    /** Returns whether the campaign goes on. */
    boolean onRoundClosed(CampaignTotals totals, Round round, List<RunResult> results);
  }

  private record OpenRound(
      Round round, Map<Long, RunResult> stored, List<Future<RunResult>> futures) {}

  private final Campaign campaign;
  private final RunExecutor executor;
  private final ResultStore store;

  public LocalRunner(Campaign campaign, RunExecutor executor, ResultStore store) {
    this.campaign = campaign;
    this.executor = executor;
    this.store = store;
  }

  /**
   * Runs until the campaign is finished, {@code listener} stops it or {@code timeLimit} has passed;
   * returns the totals of its closed rounds.
   */
  public CampaignTotals runCampaign(
      int threadCount, @Nullable Duration timeLimit, RoundListener listener)
      throws InterruptedException {
    long deadlineNanos =
        System.nanoTime() + (timeLimit == null ? Long.MAX_VALUE / 2 : timeLimit.toNanos());
    Planner planner = new Planner(campaign);
    ExecutorService pool =
        Executors.newFixedThreadPool(
            threadCount,
            task -> {
              Thread thread = new Thread(task, "simulation");
              thread.setDaemon(true);
              return thread;
            });
    ArrayDeque<OpenRound> openRounds = new ArrayDeque<>();
    try {
      planner.getOpenRounds().forEach(round -> openRounds.add(startRound(round, planner, pool)));
      while (!planner.isFinished()) {
        OpenRound oldest = openRounds.element();
        List<RunResult> results = waitForResults(oldest, deadlineNanos);
        if (results == null) {
          break;
        }
        openRounds.remove();
        store.saveResults(
            oldest.round(),
            results.stream()
                .filter(result -> !oldest.stored().containsKey(result.runId()))
                .toList());
        openRounds.add(startRound(planner.closeRound(results), planner, pool));
        if (!listener.onRoundClosed(planner.getTotals(), oldest.round(), results)) {
          break;
        }
      }
    } finally {
      // Runs in progress are not interrupted: a library would see that as a failed storage call.
      openRounds.forEach(open -> open.futures().forEach(future -> future.cancel(false)));
      pool.shutdown();
    }
    // Shrinking comes next, and the heap may be too small for its runs beside these.
    pool.awaitTermination(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    return planner.getTotals();
  }

  private OpenRound startRound(Round round, Planner planner, ExecutorService pool) {
    Map<Long, RunResult> stored = store.loadResults(round);
    List<Future<RunResult>> futures = new ArrayList<>();
    for (RunTask task : round.tasks()) {
      RunResult result = stored.get(task.runId());
      futures.add(
          result != null
              ? CompletableFuture.completedFuture(result)
              : pool.submit(() -> executor.executeRun(task, planner.getCoverageMap())));
    }
    return new OpenRound(round, stored, futures);
  }

  /** Returns the round's results, or null if the deadline passes first. */
  private @Nullable List<RunResult> waitForResults(OpenRound open, long deadlineNanos)
      throws InterruptedException {
    List<RunResult> results = new ArrayList<>();
    for (RunTask task : open.round().tasks()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return null;
      }
      try {
        results.add(
            open.futures()
                .get(results.size())
                .get(Math.min(remainingNanos, RUN_TIMEOUT.toNanos()), TimeUnit.NANOSECONDS));
      } catch (TimeoutException exception) {
        if (remainingNanos <= RUN_TIMEOUT.toNanos()) {
          return null;
        }
        results.add(
            createError(
                task, "the run did not end within " + RUN_TIMEOUT.toMinutes() + " minutes"));
      } catch (ExecutionException exception) {
        results.add(createError(task, String.valueOf(exception.getCause())));
      }
    }
    return results;
  }

  private RunResult createError(RunTask task, String message) {
    return RunResult.createError(
        task.runId(), executor.getScenarioFactory().formatSeed(task.schedule()), message);
  }
}
