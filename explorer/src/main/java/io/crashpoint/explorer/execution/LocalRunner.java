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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a campaign on the threads of this process. A run that blocks is an error, and ends the
 * campaign: its thread cannot be reclaimed.
 */
public final class LocalRunner {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** Is told of each closed round, in order, on the calling thread. */
  public interface RoundListener {
    /**
     * Returns whether the campaign goes on. After a time limit or a blocked run, {@code round} may
     * hold only some of its runs.
     */
    boolean onRoundClosed(CampaignTotals totals, Round round, List<RunResult> results);
  }

  private final Campaign campaign;
  private final RunPool.RunFunction runFunction;
  private final Function<RunTask, String> seedFormatter;
  private final ResultStore store;
  private final Duration drainTimeout;

  public LocalRunner(Campaign campaign, RunExecutor executor, ResultStore store) {
    this(
        campaign,
        executor::executeRun,
        task -> executor.getScenarioFactory().formatSeed(task.schedule()),
        store,
        DRAIN_TIMEOUT);
  }

  /** {@code drainTimeout} is the time that runs in progress get when the campaign stops. */
  LocalRunner(
      Campaign campaign,
      RunPool.RunFunction runFunction,
      Function<RunTask, String> seedFormatter,
      ResultStore store,
      Duration drainTimeout) {
    this.campaign = campaign;
    this.runFunction = runFunction;
    this.seedFormatter = seedFormatter;
    this.store = store;
    this.drainTimeout = drainTimeout;
  }

  /**
   * Runs until the campaign is finished, {@code listener} stops it, a run blocks or {@code
   * timeLimit} has passed. The totals include the runs that were in progress at the time limit.
   */
  public CampaignTotals runCampaign(
      int threadCount, @Nullable Duration timeLimit, RoundListener listener)
      throws InterruptedException {
    Planner planner = new Planner(campaign);
    RunPool pool =
        new RunPool(
            threadCount,
            timeLimit,
            drainTimeout,
            task -> runFunction.executeRun(task, planner.getCoverageMap()),
            seedFormatter);
    try {
      runRounds(planner, pool, listener);
    } finally {
      pool.stopStarting();
    }
    // Shrinking comes next, and the heap may be too small for its runs beside these.
    pool.waitForStartedRuns();
    return planner.getTotals();
  }

  private void runRounds(Planner planner, RunPool pool, RoundListener listener)
      throws InterruptedException {
    ArrayDeque<OpenRound> openRounds = new ArrayDeque<>();
    planner.getOpenRounds().forEach(round -> openRounds.add(startRound(round, pool)));
    boolean complete = true;
    while (!planner.isFinished() && !openRounds.isEmpty() && !pool.hasBlockedRun()) {
      OpenRound oldest = openRounds.remove();
      Round round = oldest.round();
      List<RunTask> tasks = new ArrayList<>();
      List<RunResult> results = new ArrayList<>();
      for (RunTask task : round.tasks()) {
        RunResult stored = oldest.stored().get(task.runId());
        RunResult result = stored != null ? stored : pool.waitForResult(task);
        if (result != null) {
          tasks.add(task);
          results.add(result);
        }
      }
      complete &= tasks.size() == round.tasks().size();
      if (complete) {
        store.saveResults(
            round,
            results.stream()
                .filter(result -> !oldest.stored().containsKey(result.runId()))
                .toList());
        Round planned = planner.closeRound(results);
        if (!pool.isStopped()) {
          openRounds.add(startRound(planned, pool));
        }
      } else if (results.isEmpty()) {
        continue;
      } else {
        planner.addFinalResults(tasks, results);
        round = new Round(round.index(), tasks, round.newKeys());
      }
      if (!listener.onRoundClosed(planner.getTotals(), round, results)) {
        return;
      }
    }
  }

  private record OpenRound(Round round, Map<Long, RunResult> stored) {}

  private OpenRound startRound(Round round, RunPool pool) {
    Map<Long, RunResult> stored = store.loadResults(round);
    round.tasks().stream()
        .filter(task -> !stored.containsKey(task.runId()))
        .forEach(pool::submitRun);
    return new OpenRound(round, stored);
  }
}
