package io.crashpoint.campaign.explain;

import io.crashpoint.campaign.finding.ScenarioVariants;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.library.LibraryProperties;
import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.report.Formats;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.report.evidence.SourceLookup;
import io.crashpoint.report.explain.Explanation;
import io.crashpoint.report.explain.ThreadStack;
import io.crashpoint.report.explain.TimelineEntry;
import io.crashpoint.report.explain.TimelineRecorder;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.SwitchFilter;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.finding.Finding;
import io.crashpoint.triage.finding.FindingId;
import io.crashpoint.triage.finding.ReplayMismatchException;
import io.crashpoint.triage.location.BranchContrast;
import io.crashpoint.triage.location.SettingCoverage;
import io.crashpoint.triage.location.SuspectRanker;
import io.crashpoint.triage.probe.BoundedReplay;
import io.crashpoint.triage.shrink.FailingRun;
import io.crashpoint.triage.shrink.RandomShrinker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Explains a finding in phases: it reproduces it, shrinks it, records the smallest run, raises the
 * failure rate, tests each factor, and samples continuations. See journal/explain.md.
 */
public final class Explainer {
  // Each phase ends after this share of the time that remains at its start.
  private static final double REPRODUCTION_SHARE = 0.9;
  private static final double SHRINKING_SHARE = 0.3;
  private static final double RECORDING_SHARE = 0.95;
  private static final double LEARNING_SHARE = 0.25;
  private static final double FACTOR_SHARE = 0.55;
  private static final double CONTRAST_SHARE = 0.35;
  private static final double CONTINUATION_SHARE = 0.6;
  private static final double FINAL_SHARE = 0.9;
  private static final double LOCATION_SHARE = 0.5;

  /** What the page shows of the smallest run itself. */
  private record Recording(Evidence evidence, List<TimelineEntry> timeline) {}

  private final Build build;
  private final CampaignConfig file;
  private final TrialRunner runner;

  private Explainer(Build build, CampaignConfig file, TrialRunner runner) {
    this.build = build;
    this.file = file;
    this.runner = runner;
  }

  /**
   * Returns within {@code timeLimit}, when runs of {@code build} may still be ending.
   *
   * @param progress receives a line every few seconds
   * @throws IllegalStateException if the finding does not recur, or cannot be recorded, in time
   */
  public static Explanation explainFinding(
      Build build,
      CampaignConfig file,
      int threadCount,
      Duration timeLimit,
      Consumer<String> progress) {
    try (TrialRunner runner = new TrialRunner(threadCount, timeLimit, progress)) {
      return new Explainer(build, file, runner).runPhases();
    }
  }

  /** The trials that recorded {@code file} still hold if its options are those of this JVM. */
  private Map<String, String> describeOrigin() {
    return LibraryProperties.formatHashes().equals(file.finding().get(Build.PROPERTIES_KEY))
        ? build.describeOrigin(LibraryProperties.listNeededNames(file.finding()))
        : build.describeOrigin();
  }

  private Explanation runPhases() {
    FailingRun original = reproduceFinding();
    FailingRun run = shrinkRun(original);

    String draft =
        run.createFinding("")
            .formatFile(SavedBuilds.chooseTargetName(build, file), describeOrigin());
    CampaignConfig config = ConfigReader.parse(Explanation.FINDING_FILE_NAME, draft);
    Finding finding =
        run.createFinding(build.createFactory(config).formatSeed(Schedule.createFresh(0, 0)));
    CompletableFuture<Recording> recordingTask =
        runner.startTask(() -> recordRun(build.createScenario(config), run.getOutcome()));
    CompletableFuture<List<ThreadStack>> threadTask = runner.startTask(() -> captureThreads(run));
    BooleanSupplier locationDeadline = runner.createDeadline(LOCATION_SHARE);
    CompletableFuture<List<CodeLocation>> locationTask =
        runner.startTask(
            () ->
                SuspectRanker.rankLocations(
                    build.target(),
                    build.createFactory(ConfigReader.createDefault()),
                    finding,
                    run.getSymptomEventCount(),
                    List.of(original.getScenario()),
                    Set.of(),
                    locationDeadline));
    CompletableFuture<SortedMap<String, List<CodeLocation>>> coverageTask =
        runner.startTask(
            () ->
                SettingCoverage.findSelectedCode(
                    build.target(),
                    run.getScenario(),
                    BoundedReplay.computeEventLimit(run.getSymptomEventCount()),
                    locationDeadline));
    Recording recording =
        runner
            .waitForResult(recordingTask, RECORDING_SHARE, "recording the smallest run")
            .orElseThrow(
                () -> createFailure("the smallest run was not recorded; raise --time-limit"));

    VariantDistribution distribution = new VariantDistribution(run, original.getScenario());
    runner.repeatTrials(
        LEARNING_SHARE,
        distribution::isLearned,
        distribution::runTrial,
        distribution::formatStatus);
    FactorExperiment factors = new FactorExperiment(run, distribution);
    runner.repeatTrials(
        FACTOR_SHARE, factors::isComplete, factors::runTrial, factors::formatStatus);
    BranchContrast contrast = new BranchContrast(build.target(), factors.listFailingRuns());
    runner.repeatTrials(
        CONTRAST_SHARE,
        contrast::isComplete,
        contrast::runTrial,
        () -> "comparing the branches of failing and passing runs");
    ContinuationExperiment continuations = new ContinuationExperiment(build.target(), run);
    runner.repeatTrials(
        CONTINUATION_SHARE,
        continuations::isComplete,
        continuations::runTrial,
        continuations::formatStatus);

    runner.repeatTrials(FINAL_SHARE, factors::isComplete, factors::runTrial, factors::formatStatus);

    SortedMap<String, List<CodeLocation>> selectedCode =
        runner
            .waitForResult(coverageTask, FINAL_SHARE, "comparing coverage")
            .orElseGet(TreeMap::new);
    List<CodeLocation> locations =
        runner.waitForResult(locationTask, FINAL_SHARE, "ranking suspects").orElse(List.of());
    List<ThreadStack> threads =
        runner.waitForResult(threadTask, FINAL_SHARE, "capturing threads").orElse(List.of());
    return new Explanation(
        run.getCause(),
        measureRun(original),
        measureRun(run),
        finding.formatFile(SavedBuilds.chooseTargetName(build, file), describeOrigin()),
        recording.evidence(),
        locations,
        contrast.getResult(),
        selectedCode,
        factors.getTable(),
        continuations.getCurve(),
        recording.timeline(),
        threads,
        runner.listProblems());
  }

  /** Runs the file's own scenario, and then variants, since the file may be of another build. */
  private FailingRun reproduceFinding() {
    // Neither a scenario file nor a finding of the first releases has the id of a signature.
    String id =
        Optional.ofNullable(file.finding().get("id")).filter(FindingId::isSignatureId).orElse(null);
    FailingRun own =
        runner
            .waitForResult(
                runner.startTask(
                    () ->
                        Optional.ofNullable(
                            FailingRun.runScenario(
                                build.target(), build.createScenario(file), id))),
                REPRODUCTION_SHARE,
                "replaying the file")
            .flatMap(run -> run)
            .orElse(null);
    AtomicReference<@Nullable FailingRun> found = new AtomicReference<>(own);
    AtomicLong startedCount = new AtomicLong();
    AtomicLong endedCount = new AtomicLong();
    runner.repeatTrials(
        REPRODUCTION_SHARE,
        () -> found.get() != null,
        () -> {
          long number = startedCount.getAndIncrement();
          Scenario variant = ScenarioVariants.drawScenario(build, file, number).scenario();
          // The listed switches of another build may name no point of this one.
          Settings unfiltered =
              variant
                  .settings()
                  .withValue(EnvironmentSettings.KEPT_SWITCHES, new SwitchFilter(Set.of()));
          found.compareAndSet(
              null,
              FailingRun.runScenario(
                  build.target(),
                  number % 2 == 0 ? variant : variant.withSettings(unfiltered),
                  id));
          endedCount.incrementAndGet();
        },
        () ->
            "reproducing: none of "
                + Formats.formatCount(endedCount.get(), "variant")
                + " shows the finding");
    return Optional.ofNullable(found.get())
        .orElseThrow(
            () ->
                createFailure(
                    "the finding did not recur within the time limit, in its own run or in %s; raise --time-limit, or pass a build with the bug as --library or --target"
                        .formatted(Formats.formatCount(endedCount.get(), "variant"))));
  }

  private FailingRun shrinkRun(FailingRun original) {
    RandomShrinker shrinker = new RandomShrinker(original);
    Supplier<String> status = () -> "shrinking: " + measureRun(shrinker.getBest()).formatCounts();
    runner.repeatTrials(SHRINKING_SHARE, shrinker::hasConverged, shrinker::runTrial, status);
    // A large run has too many factors to test, so its time is better spent here.
    runner.repeatTrials(
        SHRINKING_SHARE,
        () -> measureRun(shrinker.getBest()).isSmall(),
        shrinker::runTrial,
        status);
    return shrinker.getBest();
  }

  private List<ThreadStack> captureThreads(FailingRun run) {
    return StoppedRun.runUntil(
            build, run.getScenario(), Explanation.getThreadEventNumber(run.getOutcome()))
        .getThreads();
  }

  private Recording recordRun(Scenario scenario, RunOutcome expected) {
    List<Path> jars = build.bundle().libraryJars();
    TimelineRecorder recorder =
        new TimelineRecorder(
            new SourceLookup(build.target(), jars),
            scenario,
            expected.statistics().getEventCount());
    if (Simulation.runScenario(build.target(), scenario, recorder).traceDigest()
        != expected.traceDigest()) {
      throw new ReplayMismatchException(
          "the finding file of the smallest run has another trace digest");
    }
    return new Recording(
        Evidence.collectEvidence(
            build.target(), jars, scenario, (node, incarnation, sequence, event) -> {}),
        recorder.listEntries());
  }

  private IllegalStateException createFailure(String message) {
    return new IllegalStateException(
        Stream.concat(Stream.of(message), runner.listProblems().stream())
            .collect(Collectors.joining("; ")));
  }

  private static Explanation.RunSize measureRun(FailingRun run) {
    return new Explanation.RunSize(
        run.getScenario().steps().size(),
        run.getScenario().faults().size(),
        run.getSwitches().size());
  }
}
