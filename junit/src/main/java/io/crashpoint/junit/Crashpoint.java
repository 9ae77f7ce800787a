package io.crashpoint.junit;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RerunBudget;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.LibraryProperties;
import io.crashpoint.campaign.local.LocalCampaign;
import io.crashpoint.campaign.output.DurableFiles;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.verification.CheckResult;
import io.crashpoint.explorer.verification.TargetVerifier;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.evidence.StoredText;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.sandbox.runtime.TargetProperties;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.opentest4j.TestAbortedException;

/**
 * The checker inside a test. A violation throws {@link ViolationError}. A run that is inconclusive
 * or an error throws {@link IllegalStateException}, so it is never a pass.
 */
public final class Crashpoint implements AutoCloseable {
  private final ClassPathBundle classPath;
  private final Build build;
  private final Path outputDirectory;

  Crashpoint(CrashpointTarget annotation, Class<?> testClass) {
    TargetProperties.addTestProperties();
    classPath = new ClassPathBundle(annotation, testClass);
    build = Build.loadBuild(classPath.getBundle());
    outputDirectory = Path.of(annotation.outputDirectory());
  }

  /** Runs the checks of {@code crashpoint verify-target}, and fails if one of them does. */
  public List<CheckResult> verifyTarget() {
    List<CheckResult> results =
        TargetVerifier.verifyBundle(
            build.bundle(),
            TargetVerifier.DEFAULT_RUN_COUNT,
            // Other tests verify other adapters with the same checks.
            outputDirectory.resolve(build.id()),
            file -> "crashpoint.replayFinding(Path.of(\"" + file + "\"))");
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
    return checkCampaign(
        ConfigReader.createDefault().withOption(Option.RUNS, runCount), null, null, null);
  }

  /**
   * Runs the campaign in {@code configFile} as {@code crashpoint check --fail-fast} does: with its
   * requirements, mutes, included files and saved findings, until the first violation that is not
   * muted. If every finding is muted, the test is aborted, which JUnit reports as skipped.
   *
   * @return the totals of the campaign's own runs
   */
  public CampaignTotals checkCampaign(Path configFile) throws IOException, InterruptedException {
    return checkCampaign(ConfigReader.read(configFile), configFile, null, null);
  }

  /**
   * Runs the whole campaign in {@code configFile} as {@code crashpoint check --against} does. Only
   * an introduced finding is a violation. If every finding is pre-existing, the test is aborted,
   * which JUnit reports as skipped.
   *
   * @param oldBuild the jars or directories of jars of the old library, or one target directory
   * @return the totals of the campaign's own runs
   */
  public CampaignTotals checkAgainst(Path configFile, Path... oldBuild)
      throws IOException, InterruptedException {
    return checkCampaign(
        ConfigReader.read(configFile),
        configFile,
        Gate.locateOldBundle(build.bundle(), List.of(oldBuild)),
        null);
  }

  /**
   * Runs {@link #checkAgainst} with the output directory of a night as its {@code --baseline}, so
   * that it also catches a reverted fix.
   */
  public CampaignTotals checkAgainstWithBaseline(
      Path configFile, Path baselineDirectory, Path... oldBuild)
      throws IOException, InterruptedException {
    return checkCampaign(
        ConfigReader.read(configFile),
        configFile,
        Gate.locateOldBundle(build.bundle(), List.of(oldBuild)),
        baselineDirectory);
  }

  private CampaignTotals checkCampaign(
      CampaignConfig config,
      @Nullable Path configFile,
      @Nullable TargetBundle oldBundle,
      @Nullable Path baselineDirectory)
      throws IOException, InterruptedException {
    CampaignRequest request =
        new CampaignRequest(
            config,
            new ReplayCommands(
                "crashpoint", configFile, List.of(), LibraryProperties.readProperties()),
            /* home= */ null,
            baselineDirectory,
            outputDirectory,
            LocalCampaign.chooseThreadCount(config),
            /* timeLimit= */ null,
            /* failFast= */ oldBundle == null);
    CampaignInputs inputs = InputReader.readInputs(build, request);
    if (oldBundle != null) {
      inputs = InputReader.addGate(build, inputs, oldBundle);
    }
    LocalCampaign.checkHeap(inputs);
    inputs = InputReader.runTrials(build, inputs, baselineDirectory);
    CampaignReport report =
        new LocalCampaign(build, inputs, request.threadCount(), progress -> {}, lines -> {})
            .runCampaign(null);
    for (ReportedFinding reported : report.findings()) {
      for (Map.Entry<String, StoredText> file : reported.evidence().files().entrySet()) {
        DurableFiles.writeFile(
            locateFindingFile(reported).resolveSibling(file.getKey()),
            new ByteArrayInputStream(file.getValue().readText().getBytes(StandardCharsets.UTF_8)),
            UUID.randomUUID() + ".partial");
      }
    }
    for (ReportedFinding reported : report.findings()) {
      if (report.isBlocking(reported)) {
        throw new ViolationError(reported.finding().violation(), locateFindingFile(reported));
      }
    }
    if (report.getVerdict() == Verdict.KNOWN_VIOLATIONS) {
      throw new TestAbortedException("known-violations: " + report.formatHeadline());
    }
    if (report.getVerdict() != Verdict.PASS) {
      throw new IllegalStateException(
          report.checks().stream()
              .filter(check -> check.verdict() != Verdict.PASS)
              .map(check -> check.name() + ": " + check.detail())
              .collect(Collectors.joining("; ", "the campaign is undecided: ", "")));
    }
    return report.totals();
  }

  /**
   * Another test can find the same id with another adapter or scenario, so the directory is named
   * by a hash of the file's text.
   */
  private Path locateFindingFile(ReportedFinding reported) {
    String name = String.valueOf(reported.file().getFileName());
    String text = Objects.requireNonNull(reported.evidence().files().get(name)).readText();
    return outputDirectory
        .resolve(UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString())
        .resolve(name);
  }

  /**
   * Runs a finding or scenario file on one thread; time at a breakpoint counts toward no timeout.
   * It passes once the bug is fixed.
   */
  public RunOutcome replayFinding(Path file) {
    CampaignConfig config = ConfigReader.read(file);
    if (!config.isSingleScenario()) {
      throw new IllegalArgumentException(
          file + " holds a campaign, not one scenario; use checkCampaign");
    }
    RunOutcome outcome = checkScenario(build.createScenario(config), file);
    if (outcome.verdict() != Verdict.PASS) {
      throw new IllegalStateException(file + " is undecided: " + outcome.message());
    }
    FindingRerun.Recurrence recurrence =
        FindingRerun.findRecurrence(build, config, RerunBudget.createUnlimited()).orElse(null);
    if (recurrence == null) {
      return outcome;
    }
    if (recurrence.scenario() != null) {
      checkScenario(recurrence.scenario(), file);
    }
    throw new IllegalStateException(file + " is undecided: " + recurrence.description());
  }

  /** Runs {@code scenario}, and throws its violation as one of {@code file}. */
  private RunOutcome checkScenario(Scenario scenario, Path file) {
    RunOutcome outcome =
        WatchedTask.callWatched(
            "the run of " + file,
            () -> Simulation.runScenario(build.target(), scenario, RunListener.NONE));
    Violation violation = outcome.violation();
    if (violation != null) {
      throw new ViolationError(violation, file);
    }
    return outcome;
  }

  @Override
  public void close() throws IOException {
    build.close();
    classPath.close();
  }
}
