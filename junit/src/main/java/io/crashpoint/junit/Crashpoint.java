package io.crashpoint.junit;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.execution.LocalRunner;
import io.crashpoint.explorer.execution.ResultStore;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.shrink.Shrinker;
import io.crashpoint.explorer.verification.CheckResult;
import io.crashpoint.explorer.verification.TargetVerifier;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.generation.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The checker inside a test. A violation throws {@link ViolationError}. A run that is inconclusive
 * or an error throws {@link IllegalStateException}, so it is never a pass.
 */
public final class Crashpoint implements AutoCloseable {
  private final ClassPathBundle classPath;
  private final TargetBundle bundle;
  private final LoadedTarget target;
  private final String buildId;
  private final Path outputDirectory;

  Crashpoint(CrashpointTarget annotation) {
    classPath = new ClassPathBundle(annotation);
    bundle = classPath.getBundle();
    target = LoadedTarget.load(bundle);
    buildId = bundle.computeBuildId();
    outputDirectory = Path.of(annotation.outputDirectory());
  }

  /** Runs the checks of {@code crashpoint verify-target}, and fails if one of them does. */
  public List<CheckResult> verifyTarget() {
    List<CheckResult> results =
        TargetVerifier.verifyBundle(bundle, TargetVerifier.DEFAULT_RUN_COUNT);
    if (results.stream().anyMatch(CheckResult::isFailed)) {
      throw new AssertionError(
          results.stream().map(CheckResult::toString).collect(Collectors.joining("\n")));
    }
    return results;
  }

  /** Runs the built-in campaign until its first violation, for at most {@code runCount} runs. */
  public CampaignTotals checkCampaign(int runCount) throws IOException, InterruptedException {
    if (runCount < 1) {
      throw new IllegalArgumentException("runCount is " + runCount + "; expected at least 1");
    }
    return checkCampaign(ConfigReader.createDefault().withOption(Option.RUNS, runCount));
  }

  /** Runs the campaign in {@code configFile} until its first violation. */
  public CampaignTotals checkCampaign(Path configFile) throws IOException, InterruptedException {
    return checkCampaign(ConfigReader.read(configFile));
  }

  private CampaignTotals checkCampaign(CampaignConfig config)
      throws IOException, InterruptedException {
    Campaign campaign = new Campaign(bundle.name(), buildId, config);
    RunExecutor executor = new RunExecutor(campaign, target);
    CampaignTotals totals =
        new LocalRunner(campaign, executor, ResultStore.NONE)
            .runCampaign(
                Runtime.getRuntime().availableProcessors(),
                null,
                (progress, round, results) -> progress.getRunCount(Verdict.VIOLATION) == 0);
    if (totals.getVerdict() == Verdict.VIOLATION) {
      Finding finding = Shrinker.shrinkGroup(executor, totals.getFindingGroups().get(0));
      Path file = Files.createDirectories(outputDirectory).resolve(finding.group().id() + ".yaml");
      Files.writeString(file, finding.formatFile(campaign));
      confirmFinding(finding, file);
      throw new ViolationError(finding.violation(), file);
    } else if (totals.getVerdict() != Verdict.PASS) {
      throw new IllegalStateException(
          "the campaign is undecided: "
              + Stream.concat(
                      totals.getUndecidedExamples().stream().limit(1).map(RunResult::message),
                      totals.listGaps().stream())
                  .collect(Collectors.joining("; ")));
    }
    return totals;
  }

  /** A violation that does not replay in a fresh class loader is an error, not an alarm. */
  private void confirmFinding(Finding finding, Path file) {
    try (LoadedTarget fresh = LoadedTarget.load(bundle)) {
      if (runFile(fresh, file).traceDigest() != finding.traceDigest()) {
        throw new IllegalStateException(file + " does not replay exactly; run verifyTarget");
      }
    }
  }

  /**
   * Runs a finding or scenario file on the calling thread, with no wall-clock timeout. It passes
   * once the bug is fixed.
   */
  public RunOutcome replayFinding(Path file) {
    RunOutcome outcome = runFile(target, file);
    Violation violation = outcome.violation();
    if (violation != null) {
      throw new ViolationError(violation, file);
    } else if (outcome.verdict() != Verdict.PASS) {
      throw new IllegalStateException(file + " is undecided: " + outcome.message());
    }
    return outcome;
  }

  private RunOutcome runFile(LoadedTarget loaded, Path file) {
    CampaignConfig config = ConfigReader.read(file);
    if (!config.isSingleScenario()) {
      throw new IllegalArgumentException(
          file + " holds a campaign, not one scenario; use checkCampaign");
    }
    Scenario scenario =
        new ScenarioFactory(config, loaded.getTarget(), buildId)
            .createScenario(Schedule.createFresh(0, config.getLong(Option.SEED)));
    return Simulation.runScenario(loaded, scenario, RunListener.NONE);
  }

  @Override
  public void close() throws IOException {
    target.close();
    classPath.close();
  }
}
