package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.task.CampaignState;
import io.crashpoint.campaign.task.CampaignTask;
import io.crashpoint.campaign.task.CampaignTaskExecutor;
import io.crashpoint.campaign.task.NumberedTask;
import io.crashpoint.campaign.task.StateReports;
import io.crashpoint.campaign.task.TaskOutput;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.Usage;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.task.TaskContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Campaigns in this process, each with the output of the one before as its baseline. */
@Tag("long")
class BaselineChainIT {
  /** Shows the bug of ack-before-log-sync in its only run. */
  static final String LOG_CRASH =
      """
      runs: 1
      strategy: random
      scenario_seed: 1
      steps: [{elect: A}, {write: 4}]
      addressed_faults: [{node: B, phase: follower, role: log/N.log, call: data-sync, occurrence: 2}]
      """;

  /** Passes on every mutant here, so that only a rerun can show a bug. */
  static final String IDLE = "runs: 1\nstrategy: random\nsteps: [{write: 1}]\n";

  private static final String SNAPSHOT_CRASH =
      "runs: 1\nstrategy: random\nsteps: [{write: 2}, {snapshot: B}, {write: 4}, {wait: 1s}, {crash: B}]\n";

  private static Build build;

  @TempDir Path directory;
  private ReplayCommands commands = new ReplayCommands("crashpoint", null, List.of());

  @BeforeAll
  static void loadBuild() {
    Path library = Launcher.buildMutant("ack-before-log-sync", "snapshot-published-unsynced");
    build = Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of(library)));
  }

  @AfterAll
  static void closeBuild() {
    build.close();
  }

  static Stream<Arguments> listFailures() {
    return Stream.of(CampaignTask.class.getPermittedSubclasses())
        .flatMap(type -> Stream.of(Arguments.of(type, false), Arguments.of(type, true)));
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void noFailedTaskRemovesAFinding(Class<?> failedType, boolean failFast) throws Exception {
    String gate = IDLE + "require: {canary: " + build.bundle().libraryJars().get(0) + "}";
    String id = runCampaign(LOG_CRASH, failFast, task -> false).findings().get(0).getId();

    CampaignReport second =
        runCampaign(
            failedType == CampaignTask.CheckCanary.class ? gate : IDLE,
            failFast,
            failedType::isInstance);
    CampaignReport third = runCampaign(IDLE, failFast, task -> false);

    assertThat(second.getVerdict()).isIn(Verdict.VIOLATION, Verdict.ERROR);
    assertThat(third.getVerdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(third.findings()).map(ReportedFinding::getId).containsExactly(id);
    assertThat(third.formatHeadline()).endsWith("1 ongoing");
  }

  @Test
  void failFastKeepsAnOngoingFindingBesideANewOne() throws Exception {
    String id = runCampaign(LOG_CRASH, true, task -> false).findings().get(0).getId();

    assertThat(runCampaign(SNAPSHOT_CRASH, true, task -> false).formatHeadline())
        .endsWith("1 new, 1 ongoing");

    assertThat(directory.resolve("junit.xml")).content().contains("failures=\"2\"");
    assertThat(runCampaign(IDLE, false, task -> false).findings())
        .map(ReportedFinding::getId)
        .contains(id);
  }

  @ParameterizedTest
  @ValueSource(classes = {CampaignTask.Shrink.class, CampaignTask.Confirm.class})
  void anUnconfirmedViolationKeepsItsEarlierFindingOngoing(Class<?> failedType) throws Exception {
    ReportedFinding finding = runCampaign(LOG_CRASH, false, task -> false).findings().get(0);
    // As after a partial fix, the scenario of the finding passes on this build.
    Files.writeString(
        finding.file(),
        Launcher.CURRENT_VERSION
            + "scenario_seed: 1\nsteps: [{elect: A}]\nfinding: {id: %s}\n"
                .formatted(finding.getId()));

    CampaignReport report = runCampaign(LOG_CRASH, false, failedType::isInstance);

    assertThat(report.earlierFindings())
        .map(EarlierFinding::status)
        .containsExactly(FindingStatus.ONGOING);
    assertThat(finding.file()).exists();
    assertThat(runCampaign(IDLE, false, task -> false).findings())
        .map(ReportedFinding::getId)
        .containsExactly(finding.getId());
  }

  @Test
  void aMuteMatchesACarriedFinding() throws Exception {
    String id = runCampaign(LOG_CRASH, true, task -> false).findings().get(0).getId();
    String mute = "muted: [{id: %s, reason: known, until: 2999-01-01}]".formatted(id);

    CampaignReport report = runCampaign(SNAPSHOT_CRASH + mute, true, task -> false);

    assertThat(report.listMuteMatches().get(0).describeMatch())
        .isEqualTo("matches " + id + " (ongoing)");
    assertThat(report.formatHeadline()).endsWith("1 new, 1 ongoing, 1 muted");
    assertThat(new Launcher(directory).readSummary(".").at("/mutes/0/findings/0").asText())
        .isEqualTo(id);
  }

  @Test
  void failFastWaitsForTheReruns() throws Exception {
    runCampaign(LOG_CRASH, true, task -> false);

    assertThat(runCampaign(LOG_CRASH, true, task -> false).formatHeadline())
        .endsWith("; 1 ongoing");
  }

  @Test
  void deletingTheFileOfAnUnreproducedFindingRemovesIt() throws Exception {
    Path file = runCampaign(LOG_CRASH, true, task -> false).findings().get(0).file();
    runCampaign(IDLE, true, CampaignTask.Rerun.class::isInstance);
    Files.delete(file);

    assertThat(runCampaign(IDLE, true, task -> false).earlierFindings()).isEmpty();
  }

  @Test
  void noOtherTaskUsesTheTimeLimitOfTheSearch() throws Exception {
    runCampaign(LOG_CRASH, true, task -> false);
    String text =
        IDLE
            + "include: %s\nrequire: {canary: %s}"
                .formatted(
                    Files.writeString(directory.resolve("idle.yaml"), IDLE),
                    build.bundle().libraryJars().get(0));
    CampaignInputs inputs = readInputs(text, Duration.ofSeconds(1), false);
    CampaignState state = new CampaignState();

    assertThat(state.startCampaign(inputs))
        .isNotEmpty()
        .allMatch(task -> task.task().isMainSearch());
    assertThat(state.finishSearches(inputs))
        .map(task -> task.task().getClass().getSimpleName())
        .containsExactlyInAnyOrder("CheckCanary", "Rerun", "Search");
  }

  @Test
  void theKeyCoversTheTimeLimitAndTheContentOfTheCanary() throws Exception {
    Path canary = Files.writeString(directory.resolve("canary.jar"), "first");
    String text = "require: {canary: " + canary + "}";
    List<String> keys = new ArrayList<>();
    keys.add(readInputs(text, Duration.ofSeconds(2), false).computeKey(build));
    keys.add(readInputs(text, Duration.ofSeconds(40), false).computeKey(build));
    Files.writeString(canary, "second");
    keys.add(readInputs(text, Duration.ofSeconds(40), false).computeKey(build));

    assertThat(keys).doesNotHaveDuplicates();
  }

  @Test
  void aWorkerWithoutTheSystemPropertiesOfTheCampaignMakesNoRun() throws Exception {
    commands =
        new ReplayCommands(
            "crashpoint", null, List.of(), new TreeMap<>(Map.of("raft.mode", "fast")));

    assertThat(runCampaign(IDLE, false, task -> false).getVerdict()).isEqualTo(Verdict.ERROR);
  }

  @Test
  void aWorkerWithOtherSystemPropertiesPassesItsTaskOn() throws Exception {
    commands =
        new ReplayCommands(
            "crashpoint", null, List.of(), new TreeMap<>(Map.of("raft.mode", "fast")));
    TaskContext context =
        new TaskContext() {
          @Override
          public boolean isStopRequested() {
            return false;
          }

          @Override
          public void startStep(String description) {}

          @Override
          public void rejectMachine(String reason) throws IOException {
            throw new IOException(reason);
          }
        };
    try (var executor = new CampaignTaskExecutor(build, readInputs(IDLE, null, false))) {
      assertThatThrownBy(
              () -> executor.executeTask(new CampaignTask.Repeat(List.of()), context, () -> false))
          .hasMessageContaining("raft.mode");
    }
  }

  private CampaignInputs readInputs(String text, Duration timeLimit, boolean failFast)
      throws IOException {
    return InputReader.readInputs(
        build,
        new CampaignRequest(
            ConfigReader.parse("test", text),
            commands,
            null,
            Files.exists(directory.resolve("summary.json")) ? directory : null,
            OutputDirectory.locateFindings(directory),
            1,
            timeLimit,
            failFast));
  }

  /** Executes the tasks in the order of one thread, and confirms findings without a child JVM. */
  private CampaignReport runCampaign(
      String text, boolean failFast, Predicate<CampaignTask> isFailing) throws Exception {
    CampaignInputs inputs = readInputs(text, null, failFast);
    CampaignState state = new CampaignState();
    PriorityQueue<NumberedTask> queue =
        new PriorityQueue<>(Comparator.comparingLong(NumberedTask::id));
    queue.addAll(state.startCampaign(inputs));
    try (OutputDirectory output = new OutputDirectory(directory);
        CampaignTaskExecutor executor = new CampaignTaskExecutor(build, inputs)) {
      output.startCampaign(List.of());
      while (!state.isDone(inputs)) {
        NumberedTask next = queue.remove();
        TaskOutput result;
        if (isFailing.test(next.task())) {
          result = new TaskOutput.Failed("injected failure", "");
        } else if (next.task() instanceof CampaignTask.Confirm) {
          result = new TaskOutput.Confirmed(0);
        } else {
          result = executor.executeTask(next.task(), TaskContext.NONE, () -> false).output();
        }
        queue.addAll(state.addOutput(inputs, next, result));
      }
      CampaignReport report =
          StateReports.createReport(build, inputs, state, () -> new Usage(0, 0, 0, 0));
      output.writeReport(report, build);
      return report;
    }
  }
}
