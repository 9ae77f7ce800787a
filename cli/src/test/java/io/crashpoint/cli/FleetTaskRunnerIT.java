package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.remote.FleetCampaign;
import io.crashpoint.campaign.remote.FleetTaskRunner;
import io.crashpoint.campaign.task.CampaignTask;
import io.crashpoint.campaign.task.CampaignTaskExecutor;
import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.campaign.task.TaskOutput;
import io.crashpoint.explorer.plan.RunSample;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.task.FailedStep;
import io.crashpoint.task.StoredTask;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskContext;
import io.crashpoint.task.TaskResult;
import io.crashpoint.task.TaskRunner;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One task of a fleet, with a host that stops it or has seen it fail. */
class FleetTaskRunnerIT {
  private static final String SHORT_RUNS = "steps: [{write: 3}, {crash: B}, {restart: B}]\n";

  @TempDir Path directory;
  private ShuffledHost host;
  private CampaignInputs inputs;
  private StoredTask stored;

  private static class RecordingContext implements TaskContext {
    final List<String> steps = new ArrayList<>();
    final List<FailedStep> failedSteps = new ArrayList<>();
    int maxRunCount = Integer.MAX_VALUE;
    boolean diskFull;

    @Override
    public boolean isStopRequested() {
      return steps.stream().map(step -> step.split(" ")[0]).distinct().count() >= maxRunCount;
    }

    @Override
    public synchronized void startStep(String description) {
      steps.add(description);
    }

    @Override
    public List<FailedStep> listFailedSteps() {
      return failedSteps;
    }

    @Override
    public void checkMachine() throws IOException {
      if (diskFull) {
        throw new IOException("the disk is full");
      }
    }
  }

  private static Build loadBuild(Path... libraries) {
    return Build.loadBuild(
        TargetBundle.locate(
            Path.of(System.getProperty("crashpoint.home")), "raft", List.of(libraries)));
  }

  /** Runs a time-limited campaign of one search task, and sets {@link #stored} to that task. */
  private FleetTaskRunner openRunner(String config, Path... libraries) throws Exception {
    host = new ShuffledHost(directory, 1);
    host.maxSearchTaskCount = 1;
    try (Build build = loadBuild(libraries)) {
      inputs =
          InputReader.readInputs(
              build,
              new CampaignRequest(
                  ConfigReader.parse("test", config).withOpenEnd(),
                  new ReplayCommands("crashpoint", null, List.of()),
                  null,
                  null,
                  Path.of("fleet/findings"),
                  1,
                  null,
                  false));
      host.followCampaign(
          FleetCampaign.submitCampaign(host, build, inputs, null, null), progress -> {});
    }
    stored = host.getLastTask();
    return new FleetTaskRunner(stored.specification(), host);
  }

  @Test
  void nextCampaignReusesLoadedBuildWithSameResult() throws Exception {
    openRunner("search: {probes: 4}").close();
    TaskRunner.Factory factory = new FleetTaskRunner.Provider();
    List<Long> digests = new ArrayList<>();
    List<Long> loadedClassCounts = new ArrayList<>();
    for (int campaignIndex = 0; campaignIndex < 2; campaignIndex++) {
      long startCount = ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount();
      try (TaskRunner runner = factory.openCampaign(stored.specification(), host)) {
        digests.add(runner.runTask(stored.task(), new RecordingContext()).digest());
      }
      loadedClassCounts.add(
          ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount() - startCount);
    }
    assertThat(digests).containsOnly(stored.result().digest());
    assertThat(loadedClassCounts.get(1)).isLessThan(loadedClassCounts.get(0) / 4);
  }

  private static List<String> readLines(TaskResult result) throws IOException {
    return new String(
            new GZIPInputStream(new ByteArrayInputStream(result.attachment())).readAllBytes(),
            StandardCharsets.UTF_8)
        .lines()
        .toList();
  }

  private String readSeed(int runIndex) throws IOException {
    return new ObjectMapper()
        .readTree(readLines(stored.result()).get(runIndex))
        .get("seed")
        .asText();
  }

  @Test
  void aFailedRunCostsNoOtherRun() throws Exception {
    try (FleetTaskRunner runner = openRunner(SHORT_RUNS)) {
      RecordingContext context = new RecordingContext();
      context.failedSteps.add(new FailedStep("5 " + readSeed(5), "out of memory"));
      List<String> lines = readLines(runner.runTask(stored.task(), context));
      assertThat(lines).hasSize(8);
      assertThat(lines.subList(0, 5)).isEqualTo(readLines(stored.result()).subList(0, 5));
      assertThat(lines.get(5)).contains("error", readSeed(5));

      context.maxRunCount = 0;
      assertThat(readLines(runner.runTask(stored.task(), context))).isEqualTo(lines.subList(0, 6));
    }
  }

  @Test
  void aMachineWithAFaultReturnsOnlyResultsWithoutErrors() throws Exception {
    try (FleetTaskRunner runner = openRunner(SHORT_RUNS)) {
      RecordingContext context = new RecordingContext();
      context.diskFull = true;
      assertThat(runner.runTask(stored.task(), context).digest())
          .isEqualTo(stored.result().digest());
      context.failedSteps.add(new FailedStep("0 " + readSeed(0), "No space left on device"));
      assertThatThrownBy(() -> runner.runTask(stored.task(), context))
          .hasMessage("the disk is full");
    }
  }

  @Test
  void aStoppedTaskWithScaledRunsCanBeRepeated() throws Exception {
    try (FleetTaskRunner runner = openRunner("search: {enlarged_percent: 25, probes: 0}\n")) {
      // In most tasks, a run count of 3 would move a scaled run to another index.
      for (long number = 1; number <= 2; number++) {
        Task task = new Task(stored.task().id() + number, stored.task().input());
        RecordingContext context = new RecordingContext();
        context.maxRunCount = 3;
        TaskResult result = runner.runTask(task, context);
        List<String> lines = new ArrayList<>();
        assertThat(
                runner.repeatTask(new StoredTask(stored.specification(), task, result), lines::add))
            .isEqualTo(Verdict.PASS);
        assertThat(lines).hasSize(3).isEqualTo(readLines(result));
      }
    }
  }

  @Test
  void aRepeatedTaskHasTheVerdictOfItsRuns() throws Exception {
    try (FleetTaskRunner runner =
        openRunner(SHORT_RUNS, Launcher.buildMutant("ack-before-log-sync"))) {
      assertThat(runner.repeatTask(stored, line -> {})).isEqualTo(Verdict.VIOLATION);
    }
  }

  @Test
  void aTaskThatIsNoSearchStartsAStepForEachRun() throws Exception {
    openRunner(SHORT_RUNS).close();
    RunSample.Run run = new RunSample.Run(readSeed(0), 0);
    RecordingContext context = new RecordingContext();
    try (Build build = loadBuild();
        CampaignTaskExecutor executor = new CampaignTaskExecutor(build, inputs)) {
      executor.executeTask(new CampaignTask.Repeat(List.of(run, run, run)), context, () -> false);
    }
    assertThat(context.steps).hasSize(3);
  }

  @Test
  void anOutputWithAnUnpairedSurrogateIsEncoded() throws Exception {
    TaskCodec codec = new TaskCodec();
    byte[] encoded = codec.encodeValue(new TaskOutput.Repeated(List.of("line \ud83d")));
    assertThat(codec.decodeValue(encoded, TaskOutput.class))
        .isEqualTo(new TaskOutput.Repeated(List.of("line \ufffd")));
  }
}
