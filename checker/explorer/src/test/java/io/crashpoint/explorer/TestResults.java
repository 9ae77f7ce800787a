package io.crashpoint.explorer;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Answer;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Builds campaigns and results for tests that execute no run. */
public final class TestResults {
  private TestResults() {}

  public static Campaign createCampaign(String config) {
    return new Campaign("raft", "build", ConfigReader.parse("test", config));
  }

  public static Fault createCrash(int node, Phase phase) {
    return new Fault(
        new CallAddress(node, 1, phase, "log", CallKind.SYNC, 1),
        FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL));
  }

  /** Returns a result that reached every coverage goal. */
  public static RunResult createResult(
      RunTask task, Verdict verdict, List<Feature> features, List<CorpusCandidate> candidates) {
    return createResult(task, verdict, features, candidates, 1);
  }

  public static RunResult createResult(
      RunTask task,
      Verdict verdict,
      List<Feature> features,
      List<CorpusCandidate> candidates,
      long eventCount) {
    return createResult(task, verdict, features, candidates, eventCount, false);
  }

  private static RunResult createResult(
      RunTask task,
      Verdict verdict,
      List<Feature> features,
      List<CorpusCandidate> candidates,
      long eventCount,
      boolean fullSize) {
    return new RunResult(
        task.runId(),
        task.isFreshScaling()
            ? new SeedToken(0, 0, task.schedule()).toString()
            : "seed" + task.runId(),
        verdict,
        task.runId(),
        eventCount,
        fullSize,
        null,
        "",
        List.of(),
        "",
        -1L,
        Set.of(),
        Set.of(),
        CrashPointCounts.ZERO,
        features.stream().mapToLong(Feature::toKey).toArray(),
        candidates,
        task.schedule().faults().isEmpty() || verdict != Verdict.PASS
            ? null
            : new RecoveryAnswer(Answer.CORRECT, Answer.CORRECT, false, "A B C"),
        0,
        RunFeedback.NONE);
  }

  public static RunResult createPass(RunTask task, boolean fullSize) {
    return createResult(task, Verdict.PASS, List.of(), List.of(), 1, fullSize);
  }

  public static RunResult createPass(String seed, RunFeedback feedback) {
    return new RunResult(
        0,
        seed,
        Verdict.PASS,
        0,
        1,
        false,
        null,
        "",
        List.of(),
        "",
        -1L,
        Set.of(),
        Set.of(),
        CrashPointCounts.ZERO,
        new long[0],
        List.of(),
        null,
        0,
        feedback);
  }

  public static RunResult createResult(RunTask task, Verdict verdict) {
    return createResult(task, verdict, List.of(), List.of());
  }

  public static SearchTaskRunner createRunner(
      CampaignConfig config, Function<RunTask, RunResult> executor) {
    return new SearchTaskRunner(
        config, (run, state, seed) -> executor.apply(run), schedule -> "seed" + schedule.seed());
  }

  public static CampaignTotals runSearch(String config, Function<RunTask, RunResult> executor) {
    return createRunner(ConfigReader.parse("test", config), executor)
        .runSearch(new SearchTaskRunner.Host() {});
  }
}
