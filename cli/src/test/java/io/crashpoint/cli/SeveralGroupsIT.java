package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.Loss;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.Prober;
import io.crashpoint.triage.probe.RunPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bundled hosts of several groups. */
class SeveralGroupsIT {
  private static final String LIFE_CYCLE =
      """
      cluster: {voters: 3, spares: 1, groups: 3},
      steps: [{select_groups: all}, {write: 4}, {select_groups: 1},
        {move_replica: {from: B, to: D}}, {write: 4}, {snapshot: [A, C, D]},
        {move_replica: {from: D, to: B}}, {write: 4},
        {delete_group: 2}, {create_group: {group: 2, voters: [B, C, D]}},
        {select_groups: all}, {write: 4}, {catch_up: all}, {crash: {nodes: B, kind: process-kill}}]
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"raft", "ratis"})
  void hostMovesAReplicaAwayAndBackAndCreatesAGroupAgain(String target) {
    try (Build build = ScriptRuns.loadBuild(target)) {
      RunOutcome outcome = ScriptRuns.runScript(build, LIFE_CYCLE);

      assertThat(outcome.verdict())
          .as("%s %s", outcome.message(), outcome.violation())
          .isEqualTo(Verdict.PASS);
    }
  }

  /** A replica with one voter elects itself while the probe still waits for the other groups. */
  @Test
  void secondCrashOfAProbeDoesNotJudgeWhatARecoveredReplicaDidSince() {
    try (Build build = ScriptRuns.loadBuild("raft")) {
      Scenario scenario =
          build.createScenario(
              ConfigReader.parse(
                  "script.yaml",
                  "{cluster: {voters: 1, spares: 0, groups: 8}, disk: {latency: 20ms}, steps: [{select_groups: all}, {write: 2}]}"));
      AtomicReference<CapturedCrashPoint> last = new AtomicReference<>();
      Simulation.runScenario(
          build.target(),
          scenario,
          new RunListener() {
            @Override
            public void onCrashPoint(CrashPoint point) {
              last.set(CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)));
            }
          });
      Prober prober = new Prober(scenario, false, true);
      FaultEffect kill = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);

      List<CapturedCrashPoint> secondPoints =
          prober.probeCrash(last.get(), kill).points().stream()
              .map(last.get()::withRecoveryPoint)
              .toList();

      assertThat(secondPoints.stream().map(point -> point.host().groups().size()).distinct())
          .containsExactly(8, 7, 6, 5, 4, 3, 2, 1);
      assertThat(secondPoints)
          .allSatisfy(point -> assertThat(prober.probeCrash(point, kill).findingId()).isEmpty());
    }
  }

  /** Otherwise a deletion could hide a failed recovery that a probe has shown. */
  @Test
  void requestToARestartedHostFollowsItsRecovery() {
    List<String> actions = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            if (incarnation == 2 && event instanceof Event.Recovered) {
              actions.add("recovery");
            } else if (incarnation == 2
                && event instanceof Event.StorageCalled call
                && call.path().startsWith("group-3")) {
              actions.add("creation");
            }
          }
        };
    String script =
        "{cluster: {groups: 3}, steps: [{write: 2}, {crash: {nodes: B, downtime: 1h}}, {create_group: 3}, {restart: B}]}";

    try (Build build = ScriptRuns.loadBuild("raft")) {
      Simulation.runScenario(
          build.target(),
          build.createScenario(ConfigReader.parse("script.yaml", script)),
          listener);
    }

    assertThat(actions).startsWith("recovery", "recovery", "recovery", "creation");
  }

  @Test
  void nodeWithALostDiskRejoinsEveryGroup() {
    WorkloadExample.assertPass(
        ScriptRuns.runScript(
            "cluster: {groups: 3}, steps: [{select_groups: all}, {write: 4}, {lose_disk: B}, {write: 4}, {catch_up: B}]"));
  }

  @Test
  void eachReplicaHasAWorkloadStateOfItsOwn() throws IOException {
    WorkloadExample example =
        new WorkloadExample("durable-workload", "counters/CounterWorkload.java");

    RunOutcome outcome = example.runScript(directory, "raft", LIFE_CYCLE);

    WorkloadExample.assertPass(outcome);
    assertThat(outcome.statistics().getPreconditions()).contains(Precondition.WORKLOAD_REPLAY);
  }

  @Test
  void replicaOfAVoterIsNotDeleted() {
    RunOutcome outcome =
        ScriptRuns.runScript("cluster: {groups: 2}, steps: [{write: 1}, {delete_replica: B}]");

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("had not removed B");
  }

  @Test
  void validateChecksTheExportedTraceOfEachGroup() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("run.yaml", "{" + LIFE_CYCLE + "}");
    launcher.runCommand("replay", "run.yaml", "--trace-output", "trace").assertStatus(0);

    JsonNode report =
        launcher.runCommand("validate", "trace", "--json").assertStatus(0).parseOutput();

    assertThat(report.get("groups").fieldNames())
        .toIterable()
        .containsExactly("group-0", "group-1", "group-2", "group-2.1");
  }

  @Test
  void findingOfALibraryBugShrinksToTwoGroupsAndReplays() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    launcher.writeFile(
        "run.yaml", "{cluster: {groups: 6}, steps: [{select_groups: 4}, {write: 4}]}");

    launcher
        .runCommand(
            "check",
            "run.yaml",
            "--library",
            mutant,
            "--fail-fast",
            "--threads",
            1,
            "--output",
            "out")
        .assertStatus(1);

    try (Stream<Path> files = Files.list(directory.resolve("out/findings"))) {
      Path finding =
          files.filter(file -> file.toString().endsWith(".yaml")).findFirst().orElseThrow();
      assertThat(Files.readString(finding)).contains("groups: 2}");
      launcher.runCommand("replay", finding, "--library", mutant).assertStatus(1);
    }
  }
}
