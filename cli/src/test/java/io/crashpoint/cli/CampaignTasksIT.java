package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.remote.FleetCampaign;
import io.crashpoint.campaign.remote.FleetTaskRunner;
import io.crashpoint.campaign.task.CampaignTask;
import io.crashpoint.campaign.task.CampaignTaskExecutor;
import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.campaign.task.TaskOutput;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.plan.RunSample;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.task.StoredTask;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A campaign's tasks, as a fleet would execute them. */
class CampaignTasksIT {
  private static final String SHORT_RUNS = "steps: [{write: 3}, {crash: B}, {restart: B}]\n";

  @TempDir Path directory;

  private static Build loadBuild(Path... libraries) {
    return Build.loadBuild(
        TargetBundle.locate(
            Path.of(System.getProperty("crashpoint.home")), "raft", List.of(libraries)));
  }

  private CampaignInputs readInputs(Build build, CampaignConfig config) throws IOException {
    return InputReader.readInputs(
        build,
        new CampaignRequest(
            config,
            new ReplayCommands("crashpoint", null, List.of()),
            null,
            null,
            Path.of("fleet/findings"),
            1,
            null,
            false));
  }

  private FleetCampaign.Result runCampaign(
      ShuffledHost host, CampaignConfig config, Path... libraries) throws Exception {
    try (Build build = loadBuild(libraries);
        OutputDirectory output = new OutputDirectory(directory.resolve("fleet"))) {
      output.startCampaign(List.of());
      String id = FleetCampaign.submitCampaign(host, build, readInputs(build, config), null, null);
      return FleetCampaign.downloadCampaign(host, id, output, progress -> {});
    }
  }

  private ShuffledHost createHost() {
    return new ShuffledHost(directory.resolve("artifacts"), 1);
  }

  @Test
  void anyOrderOfTasksGivesTheRunsAndFindingsOfOneProcess() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path config = launcher.writeFile("campaign.yaml", SHORT_RUNS + "runs: 150\n");
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    launcher
        .runCommand("check", config, "--library", mutant, "--threads", 3, "--output", "local")
        .assertStatus(1);

    FleetCampaign.Result result = runCampaign(createHost(), ConfigReader.read(config), mutant);

    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(result.terminalReport()).contains(directory.resolve("fleet/report.html").toString());
    for (String field :
        List.of("campaign_digest", "recovered_state_count", "trace_digest", "run_count")) {
      assertThat(launcher.readSummary("fleet").findValues(field))
          .isNotEmpty()
          .isEqualTo(launcher.readSummary("local").findValues(field));
    }
    assertThat(directory.resolve("fleet/runs.ndjson"))
        .hasSameTextualContentAs(directory.resolve("local/runs.ndjson"));
  }

  @Test
  void noMergeTransfersTheFilesOfAFinding() throws Exception {
    ShuffledHost host = createHost();
    runCampaign(
        host,
        ConfigReader.parse("test", SHORT_RUNS + "runs: 150\n"),
        Launcher.buildMutant("ack-before-log-sync"));

    String id = new Launcher(directory).readSummary("fleet").requiredAt("/findings/0/id").asText();
    assertThat(directory.resolve("fleet/report.html"))
        .content()
        .contains("href=\"findings/" + id + ".html\"")
        .doesNotContain("class=\"diagram\"");
    assertThat(directory.resolve("fleet/findings/" + id + ".html"))
        .content()
        .contains("class=\"diagram\"");
    List<String> hashes = new ArrayList<>();
    for (String name :
        List.of("report.html", "findings/" + id + ".html", "findings/" + id + ".yaml")) {
      hashes.add(host.writeArtifact(Files.readAllBytes(directory.resolve("fleet/" + name))));
    }
    assertThat(hashes).filteredOn(host.mergedHashes::contains).containsExactly(hashes.get(0));
  }

  @Test
  void aTaskOfATimeLimitedCampaignCanBeRepeated() throws Exception {
    ShuffledHost host = createHost();
    host.maxSearchTaskCount = 4;

    assertThat(runCampaign(host, ConfigReader.parse("test", SHORT_RUNS).withOpenEnd()).verdict())
        .isEqualTo(Verdict.PASS);

    try (FleetTaskRunner runner = new FleetTaskRunner(host.getLastTask().specification(), host)) {
      StoredTask completed = host.getLastTask();
      StoredTask failed = new StoredTask(completed.specification(), completed.task(), null);
      for (StoredTask task : List.of(completed, failed)) {
        List<String> lines = new ArrayList<>();
        runner.repeatTask(task, lines::add);
        assertThat(lines)
            .isEqualTo(Files.readAllLines(directory.resolve("fleet/runs.ndjson")).subList(24, 32));
      }
    }
  }

  @Test
  void aTimeLimitThatLeavesTasksIsNoPass() throws Exception {
    ShuffledHost host = createHost();
    host.maxSearchTaskCount = 4;

    FleetCampaign.Result result =
        runCampaign(host, ConfigReader.parse("test", SHORT_RUNS + "runs: 40"));

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.terminalReport()).contains("only 32 of 40 runs");
  }

  @ParameterizedTest
  @CsvSource({"10003 s3seed, 10003, s3seed", "'', 10000, ''"})
  void aTaskWithoutAResultIsAnErrorWithItsSeed(String step, long runId, String seed)
      throws Exception {
    ShuffledHost host = createHost();
    host.maxSearchTaskCount = 2;
    host.outcomeMapper =
        outcome ->
            List.of(
                outcome.task().id() == Task.FIRST_SERIES_ID + 1
                    ? new TaskOutcome.Failed(outcome.task(), "out of memory", step)
                    : outcome);

    FleetCampaign.Result result =
        runCampaign(host, ConfigReader.parse("test", SHORT_RUNS).withOpenEnd());

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThat(result.terminalReport())
        .contains("error in run " + runId + ":", "out of memory", "replay " + seed);
  }

  @Test
  void aTaskWithTwoDigestsIsAnError() throws Exception {
    ShuffledHost host = createHost();
    host.outcomeMapper =
        outcome -> List.of(outcome, new TaskOutcome.Conflict(outcome.task(), outcome.summary()));

    FleetCampaign.Result result =
        runCampaign(host, ConfigReader.parse("test", SHORT_RUNS + "runs: 1"));

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThat(result.terminalReport()).contains("two executions of task 0");
  }

  @Test
  void aRunThatDoesNotRepeatIsAnError() throws Exception {
    TaskCodec codec = new TaskCodec();
    byte[] equal = codec.encodeValue(new TaskOutput.Repeated(List.of()));
    byte[] different = codec.encodeValue(new TaskOutput.Repeated(List.of("seed s3seed differs")));
    ShuffledHost host = createHost();
    host.outcomeMapper =
        outcome ->
            List.of(
                Arrays.equals(outcome.summary(), equal)
                    ? new TaskOutcome.Completed(outcome.task(), different)
                    : outcome);

    FleetCampaign.Result result =
        runCampaign(host, ConfigReader.parse("test", SHORT_RUNS + "runs: 1"));

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThat(result.terminalReport()).contains("seed s3seed differs");
  }

  @Test
  void anExpiredMuteChangesTheKeyOfTheResumeLogButNotOfTheSubmission() throws Exception {
    String mute = "muted: [{signature: 'no-progress: *', reason: Known, until: 2027-02-01}]";
    List<String> logKeys = new ArrayList<>();
    List<String> submissionKeys = new ArrayList<>();
    try (Build build = loadBuild()) {
      CampaignInputs read = readInputs(build, ConfigReader.parse("test", SHORT_RUNS + mute));
      for (String time : List.of("2027-02-01T23:00:00Z", "2027-02-02T01:00:00Z")) {
        CampaignInputs inputs =
            new CampaignInputs(
                read.config(),
                read.canary(),
                read.includes(),
                read.baseline(),
                read.gate(),
                read.tracking(),
                read.exemptGoals(),
                read.failFast(),
                read.timeLimitNanos(),
                Instant.parse(time).toEpochMilli(),
                read.commands(),
                read.provenance(),
                read.findingsDirectory());
        ShuffledHost host = createHost();
        FleetCampaign.submitCampaign(host, build, inputs, null, null);
        logKeys.add(inputs.computeKey(build));
        submissionKeys.add(host.getSubmissionKey());
      }
    }

    assertThat(logKeys).doesNotHaveDuplicates();
    assertThat(submissionKeys.get(1)).isEqualTo(submissionKeys.get(0));
  }

  @Test
  void theKeyCoversTheBuildTheFileAndEachOption() throws Exception {
    CampaignConfig config = ConfigReader.parse("test", SHORT_RUNS);
    try (Build build = loadBuild()) {
      List<String> keys =
          new ArrayList<>(
              List.of(
                  readInputs(build, config)
                      .computeKey(new Build(build.bundle(), "other build", build.target()))));
      for (CampaignConfig variant :
          List.of(
              config,
              config.withOption(Option.SEED, 2),
              config.withOption(Option.RUNS, 2),
              config.withOption(Option.STRATEGY, Strategy.RANDOM),
              ConfigReader.createDefault())) {
        keys.add(readInputs(build, variant).computeKey(build));
      }

      assertThat(keys)
          .doesNotHaveDuplicates()
          .contains(readInputs(build, config).computeKey(build));
    }
  }

  @Test
  void theKeyCoversTheOrderOfJarsButNotTheirPaths() throws Exception {
    Path first = writeResourceJar("first.jar", 1);
    Path second = writeResourceJar("second.jar", 2);

    assertThat(computeKeyWithDependencies(first, second))
        .isEqualTo(computeKeyWithDependencies(writeResourceJar("third.jar", 1), second))
        .isNotEqualTo(computeKeyWithDependencies(second, first));
  }

  private Path writeResourceJar(String name, int content) throws IOException {
    Path jar = directory.resolve(name);
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("resource"));
      output.write(content);
    }
    return jar;
  }

  private String computeKeyWithDependencies(Path... jars) throws IOException {
    TargetBundle raft = TargetBundle.locate(Main.getHome(), "raft", List.of());
    try (Build build =
        Build.loadBuild(
            new TargetBundle("raft", raft.adapterJars(), raft.libraryJars(), List.of(jars)))) {
      return readInputs(build, ConfigReader.parse("test", SHORT_RUNS)).computeKey(build);
    }
  }

  @Test
  void aRunThatDoesNotRepeatIsNamed() throws Exception {
    try (Build build = loadBuild()) {
      CampaignInputs inputs = readInputs(build, ConfigReader.parse("test", SHORT_RUNS));
      RunResult result =
          new RunExecutor(build.createCampaign(inputs.config()), build.target())
              .executeRun(new RunTask(0, Schedule.createFresh(0, 1), 0), new SearchState());
      CampaignTask task =
          new CampaignTask.Repeat(
              List.of(
                  new RunSample.Run(result.seed(), result.traceDigest()),
                  new RunSample.Run(result.seed(), result.traceDigest() + 1)));

      assertThat(
              new CampaignTaskExecutor(build, inputs)
                  .executeTask(task, createHost(), () -> false)
                  .output())
          .isEqualTo(
              new TaskOutput.Repeated(
                  List.of("seed " + result.seed() + " gave another trace digest")));
    }
  }

  @Test
  void aCanaryIsSearchedInSeveralTasks() throws Exception {
    Path library = TargetBundle.locate(Main.getHome(), "raft", List.of()).libraryJars().get(0);
    String text = "steps: [elect]\nstrategy: random\nruns: 1\nrequire: {canary: " + library + "}";
    List<Long> taskIds = new ArrayList<>();
    ShuffledHost host = createHost();
    host.outcomeMapper =
        outcome -> {
          taskIds.add(outcome.task().id());
          return List.of(outcome);
        };

    FleetCampaign.Result result = runCampaign(host, ConfigReader.parse("test", text));

    assertThat(result.terminalReport()).contains("was not caught in 1,000 runs");
    assertThat(taskIds).doesNotHaveDuplicates().hasSizeGreaterThan(100);
  }

  @Test
  void aLateResultOfAFailedTaskAddsItsFindings() throws Exception {
    ShuffledHost host = createHost();
    host.outcomeMapper =
        outcome ->
            outcome.task().id() == 0
                ? List.of(
                    new TaskOutcome.Failed(outcome.task(), "out of memory", ""),
                    new TaskOutcome.Late(outcome.task(), outcome.summary()))
                : List.of(outcome);

    FleetCampaign.Result result =
        runCampaign(
            host,
            ConfigReader.parse("test", BaselineChainIT.LOG_CRASH),
            Launcher.buildMutant("ack-before-log-sync"));

    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
  }

  @Test
  void reportsCpuTimeOfExecutors() throws Exception {
    runCampaign(createHost(), ConfigReader.parse("test", SHORT_RUNS + "runs: 1"));

    JsonNode summary =
        new ObjectMapper().readTree(directory.resolve("fleet/summary.json").toFile());
    assertThat(summary.get("cpu_seconds").asDouble()).isEqualTo(7);
    assertThat(summary.get("search_cpu_seconds").asDouble()).isEqualTo(5);
  }

  @Test
  void reportsFindingsOfSecondExecutionThatDiffers() throws Exception {
    CampaignConfig config = ConfigReader.parse("test", BaselineChainIT.LOG_CRASH);
    ShuffledHost passingHost = createHost();
    List<byte[]> passingSummaries = new ArrayList<>();
    passingHost.outcomeMapper =
        outcome -> {
          if (outcome.task().id() == 0) {
            passingSummaries.add(outcome.summary());
          }
          return List.of(outcome);
        };
    runCampaign(passingHost, config);
    ShuffledHost host = createHost();
    host.outcomeMapper =
        outcome ->
            outcome.task().id() == 0
                ? List.of(
                    new TaskOutcome.Completed(outcome.task(), passingSummaries.get(0)),
                    new TaskOutcome.Conflict(outcome.task(), outcome.summary()))
                : List.of(outcome);

    FleetCampaign.Result result =
        runCampaign(host, config, Launcher.buildMutant("ack-before-log-sync"));

    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(directory.resolve("fleet/summary.json"))
        .content()
        .contains("2 repetitions differed");
    assertThat(new Launcher(directory).readSummary("fleet").get("findings")).isNotEmpty();
  }
}
