package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.remote.FleetCampaign;
import io.crashpoint.campaign.task.CampaignState;
import io.crashpoint.campaign.task.CampaignTask;
import io.crashpoint.campaign.task.NumberedTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The end of a campaign with a time limit, on a host whose clock the test sets. */
@Timeout(300)
class VerdictDeadlineIT {
  private static final Duration LIMIT = Duration.ofMinutes(10);

  @TempDir Path directory;
  private ShuffledHost host;

  @BeforeEach
  void createHost() {
    host = new ShuffledHost(directory.resolve("artifacts"), 1);
    host.maxSearchTaskCount = 1;
  }

  private static Build loadBuild(Path... libraries) {
    return Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of(libraries)));
  }

  private static CampaignInputs readInputs(Build build, CampaignConfig config, Duration timeLimit)
      throws IOException {
    return readInputs(build, config, timeLimit, /* failFast= */ false);
  }

  private static CampaignInputs readInputs(
      Build build, CampaignConfig config, Duration timeLimit, boolean failFast) throws IOException {
    ReplayCommands commands = new ReplayCommands("crashpoint", null, List.of());
    return InputReader.readInputs(
        build,
        new CampaignRequest(
            config, commands, null, null, Path.of("fleet/findings"), 1, timeLimit, failFast));
  }

  private FleetCampaign.Result runCampaign(String config, Path... libraries) throws Exception {
    try (Build build = loadBuild(libraries);
        OutputDirectory output = new OutputDirectory(directory.resolve("fleet"))) {
      output.startCampaign(List.of());
      CampaignInputs inputs =
          readInputs(build, ConfigReader.parse("test", config).withOpenEnd(), LIMIT);
      String id = FleetCampaign.submitCampaign(host, build, inputs, LIMIT, null);
      return FleetCampaign.downloadCampaign(host, id, output, progress -> {});
    }
  }

  /** The clock first shows {@code startTime}, and {@code step} more at each further reading. */
  private void startClock(Duration startTime, Duration step) {
    AtomicLong readCount = new AtomicLong();
    host.clock = () -> startTime.plus(step.multipliedBy(readCount.getAndIncrement()));
  }

  @Test
  void aRunThatOutlastsTheDeadlineIsAnErrorWithItsSeed() throws Exception {
    startClock(LIMIT.minusMinutes(1), Duration.ofSeconds(10));

    FleetCampaign.Result result =
        runCampaign("steps: [{write: 3}" + ", {wait: 1h}".repeat(24) + "]");

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThat(result.terminalReport())
        .containsPattern("the run of seed s\\S+ outlasted the time limit");
  }

  /** The host requests no stop, as for a task that repeats the runs of a lost worker. */
  @Test
  void runsThatStartAfterTheDeadlineAreErrorsWithTheirSeeds() throws Exception {
    startClock(LIMIT.plusSeconds(100), Duration.ZERO);

    FleetCampaign.Result result = runCampaign("steps: [{write: 3}]");

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThat(result.terminalReport()).containsPattern("the run of seed s\\S+ is unfinished");
  }

  /** The first task after the search shrinks the finding, and the second confirms it. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void aViolationWhoseReplaysOutlastTheDeadlineIsReportedWithItsSeed(int earlierTaskCount)
      throws Exception {
    AtomicInteger taskCount = new AtomicInteger();
    host.outcomeMapper =
        outcome -> {
          if (taskCount.incrementAndGet() == earlierTaskCount) {
            startClock(LIMIT, Duration.ofMinutes(2));
          } else {
            host.clock = () -> Duration.ZERO;
          }
          return List.of(outcome);
        };

    FleetCampaign.Result result =
        runCampaign(
            BaselineChainIT.LOG_CRASH + "\nrequire: {repeated_runs: 0}",
            Launcher.buildMutant("ack-before-log-sync"));

    assertThat(result.verdict()).isIn(Verdict.VIOLATION, Verdict.ERROR);
    assertThat(result.terminalReport())
        .containsPattern(
            "the violation of seed s\\S+ is not reported as a finding: its replays outlasted");
  }

  @ParameterizedTest
  @CsvSource({
    "true, PT10M, PT10M",
    "true, PT20M, PT18M",
    "true, PT6H, PT5H55M",
    "false, PT6H, PT6H"
  })
  void aLongOpenEndedSearchReservesTheEndOfItsLimit(
      boolean openEnded, Duration timeLimit, Duration expectedLimit) throws Exception {
    CampaignConfig config = ConfigReader.parse("test", "steps: [elect]");
    try (Build build = loadBuild()) {
      CampaignInputs inputs =
          readInputs(build, openEnded ? config.withOpenEnd() : config, timeLimit);
      FleetCampaign.submitCampaign(host, build, inputs, timeLimit, null);
    }

    assertThat(host.getSubmission().timeLimit()).isEqualTo(expectedLimit);
  }

  @Test
  void theCanaryDoesNotWaitForTheLastRunOfTheSearch() throws Exception {
    try (Build build = loadBuild()) {
      String config = "require: {canary: " + build.bundle().libraryJars().get(0) + "}";
      CampaignInputs inputs =
          readInputs(build, ConfigReader.parse("test", config).withOpenEnd(), LIMIT);
      CampaignState state = new CampaignState();

      assertThat(state.startCampaign(inputs)).allMatch(numbered -> numbered.task().isMainSearch());
      assertThat(state.startLaterStages(inputs))
          .isNotEmpty()
          .map(NumberedTask::task)
          .hasOnlyElementsOfType(CampaignTask.CheckCanary.class);
      assertThat(state.startLaterStages(inputs)).isEmpty();
      assertThat(state.getMainSearch().isFinished()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void includedFilesAndTheCanaryStartAtHalfOfTheLimit(boolean failFast) throws Exception {
    Path included = Files.writeString(directory.resolve("included.yaml"), "runs: 1");
    try (Build build = loadBuild()) {
      String config =
          "include: %s\nrequire: {canary: %s}"
              .formatted(included, build.bundle().libraryJars().get(0));
      CampaignInputs inputs =
          readInputs(build, ConfigReader.parse("test", config).withOpenEnd(), LIMIT, failFast);
      CampaignState state = new CampaignState();
      state.startCampaign(inputs);

      assertThat(state.advanceClock(inputs, LIMIT.toNanos() / 2))
          .map(numbered -> numbered.task().getClass().getSimpleName())
          .containsExactly("CheckCanary", "Search");
    }
  }

  @Test
  void anIncludedFileAndACanaryThatOutlastTheDeadlineAreNoPass() throws Exception {
    Path included =
        Files.writeString(directory.resolve("included.yaml"), "runs: 20\nsteps: [{write: 1}]");
    Path canary = Launcher.buildMutant("ack-before-log-sync");
    host.clock = () -> LIMIT.plusSeconds(50);

    FleetCampaign.Result result =
        runCampaign(
            "%s\ninclude: %s\nrequire: {repeated_runs: 0, canary: %s}"
                .formatted(BaselineChainIT.LOG_CRASH, included, canary));

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.terminalReport())
        .contains("was not caught within --time-limit")
        .containsPattern("included.yaml.* 0 of 20");
  }

  @Test
  void aRerunThatOutlastsTheDeadlineIsNoPass() throws Exception {
    Path finding =
        Files.writeString(
            directory.resolve("finding.yaml"),
            Launcher.CURRENT_VERSION
                + "finding: {id: old, rule: double-vote}\nscenario_seed: 1\nsteps: [{write: 1}]");
    host.outcomeMapper =
        outcome -> {
          host.clock = () -> LIMIT.plusMinutes(2);
          return List.of(outcome);
        };

    FleetCampaign.Result result =
        runCampaign("steps: [{write: 1}]\nrequire: {repeated_runs: 0}\nsaved_findings: " + finding);

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.terminalReport()).contains("its rerun did not end within --time-limit");
  }

  @Test
  void aRepetitionThatOutlastsTheDeadlineIsNoDifference() throws Exception {
    host.outcomeMapper =
        outcome -> {
          startClock(LIMIT, Duration.ofMinutes(2));
          return List.of(outcome);
        };

    FleetCampaign.Result result = runCampaign("steps: [{write: 1}]");

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.terminalReport()).contains("did not end in time").doesNotContain("differed");
  }
}
