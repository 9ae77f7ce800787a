package io.crashpoint.explorer.execution;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.finding.FindingId;
import io.crashpoint.explorer.probe.ConfirmationRun;
import io.crashpoint.explorer.probe.UnconfirmedViolation;
import io.crashpoint.explorer.strategy.ExhaustiveStrategy;
import io.crashpoint.explorer.strategy.RecoveredStateStrategy;
import io.crashpoint.explorer.strategy.SearchStrategy;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.generation.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.LongPredicate;

/** Executes the runs of one campaign. Many threads may share it. */
public final class RunExecutor {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /**
   * Holds the snapshots of a full-size run; all pools together take at most a quarter of the heap.
   */
  private static final long PAGE_POOL_BYTES =
      Math.min(
          384 << 20,
          Runtime.getRuntime().maxMemory() / 4 / Runtime.getRuntime().availableProcessors());

  private final Deque<PagePool> idlePagePools = new ConcurrentLinkedDeque<>();
  private final CampaignConfig config;
  private final LoadedTarget target;
  private final ScenarioFactory factory;

  /**
   * Throws {@link ConfigException} if the campaign's configuration does not suit {@code target}.
   */
  public RunExecutor(Campaign campaign, LoadedTarget target) {
    config = campaign.config();
    this.target = target;
    factory = new ScenarioFactory(config, target.getTarget(), campaign.buildId());
  }

  public boolean isSweep() {
    return config.isSweep();
  }

  public LoadedTarget getTarget() {
    return target;
  }

  public ScenarioFactory getScenarioFactory() {
    return factory;
  }

  /**
   * Runs {@code task} and surveys its crash points. A failure of the checker or a lack of memory
   * gives an error result.
   */
  public RunResult executeRun(RunTask task, CoverageMap knowledge) {
    PagePool pagePool =
        Objects.requireNonNullElseGet(idlePagePools.poll(), () -> new PagePool(PAGE_POOL_BYTES));
    try {
      return executeAndSurvey(task, key -> knowledge.isKnown(key, task.round()), pagePool);
    } catch (RuntimeException | OutOfMemoryError exception) {
      return RunResult.createError(
          task.runId(), factory.formatSeed(task.schedule()), exception.toString());
    } finally {
      pagePool.releaseAll();
      idlePagePools.push(pagePool);
    }
  }

  private RunResult executeAndSurvey(RunTask task, LongPredicate isKnown, PagePool pagePool) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    Schedule schedule = task.schedule();
    Scenario scenario = factory.createScenario(schedule);
    SearchStrategy survey =
        switch (config.getStrategy()) {
          case RECOVERED_STATE ->
              new RecoveredStateStrategy(target, config, task, scenario, isKnown);
          case EXHAUSTIVE -> new ExhaustiveStrategy(config, schedule, scenario);
          case RANDOM -> new SearchStrategy();
        };
    RunOutcome outcome = Simulation.runScenario(target, scenario, survey, survey, pagePool);
    SearchStrategy.Report report = survey.finishSurvey();
    schedule = schedule.withAddedFaults(survey.getChosenFaults());
    Verdict verdict = outcome.verdict();
    String message = outcome.message();

    CrashPointCounts counts =
        report
            .counts()
            .add(
                new CrashPointCounts(
                    survey.getCrashPointCount(), survey.getInjectedCrashCount(), 0, 0, 0, 0));
    // A violation in a probe becomes an explicit schedule, whose trace replaces this run's unless
    // that shows something new itself.
    UnconfirmedViolation suspect = report.suspect();
    if (suspect != null
        && (outcome.violation() == null
            || isKnown.test(FindingId.computeKey(FindingId.compute(outcome))))) {
      ConfirmationRun.Result explicit =
          ConfirmationRun.confirmSuspect(
              target,
              factory,
              suspect,
              suspect.createSchedule(task.schedule(), survey.getChosenFaults()));
      outcome = explicit.outcome();
      schedule = explicit.schedule();
      boolean unconfirmed = outcome.violation() == null;
      verdict = unconfirmed ? Verdict.INCONCLUSIVE : outcome.verdict();
      message =
          unconfirmed
              ? "a probe found a violation that the same crash in the whole cluster does not show"
              : outcome.message();
    }
    return new RunResult(
        task.runId(),
        factory.formatSeed(schedule),
        verdict,
        outcome.traceDigest(),
        outcome.statistics().getEventCount(),
        outcome.fullSize(),
        outcome.violation(),
        FindingId.compute(outcome),
        message,
        outcome.statistics().getSituations(),
        counts,
        report.probedKeys(),
        report.discoveries(),
        report.recovery(),
        THREADS.getCurrentThreadCpuTime() - startNanos);
  }
}
