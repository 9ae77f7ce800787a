package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.Loss;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.GroupHost;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.Prober;
import io.crashpoint.triage.probe.RunPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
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

  /** B is down during the deletion, and restarts without a replica. */
  @Test
  void sweepOfAHostWithoutReplicasIsComplete() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "run.yaml",
        """
        sweep: {nodes: B, phase: recovery}
        cluster: {voters: 1, spares: 1, groups: 2}
        disk: {model: process}
        steps: [{create_group: {group: 2, voters: B}}, {delete_group: 2}]
        """);

    launcher.runCommand("check", "run.yaml", "--threads", 1, "--output", "out").assertStatus(0);
  }

  @Test
  void foreignFilesAreNoLeakOfTheHost() {
    WorkloadExample.assertPass(
        ScriptRuns.runScript(
            "cluster: {groups: 2}, disk: {foreign_files: true}, steps: [{write: 1}, {crash: all}, {delete_group: 1}]"));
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
  void deletionThatIsNotStoredIsNotAttributedToTheNextActionOfAnotherGroup() {
    String script =
        "{cluster: {groups: 2}, steps: [{write: 2}, {delete_group: 1}, {write: 2}, {crash: {nodes: A, kind: process-kill}}]}";
    try (Build build = ScriptRuns.loadBuild("raft")) {
      LoadedTarget target =
          build
              .target()
              .withTarget(
                  new ForwardingTarget(build.target().getTarget()) {
                    @Override
                    public GroupHost startHost(GroupHost.Environment environment)
                        throws IOException {
                      return new UnstoredDeletionHost(super.startHost(environment));
                    }
                  });
      Scenario scenario = build.createScenario(ConfigReader.parse("script.yaml", script));
      RunOutcome outcome = Simulation.runScenario(target, scenario, RunListener.NONE);

      assertThat(Attributor.findCauses(target, scenario, outcome))
          .extracting(Cause::signature)
          .containsExactly(
              "group-returned: the host opened a replica that it had deleted or never created");
    }
  }

  /** Stops a replica at its deletion, and leaves its directory. */
  private record UnstoredDeletionHost(GroupHost host) implements GroupHost {
    @Override
    public CompletionStage<?> createReplica(int groupNumber, boolean rejoining) throws IOException {
      return host.createReplica(groupNumber, rejoining);
    }

    @Override
    public CompletionStage<?> deleteReplica(int groupNumber) {
      return host.findReplica(groupNumber).stopNode();
    }

    @Override
    public TargetNode findReplica(int groupNumber) {
      return host.findReplica(groupNumber);
    }
  }

  /** See journal/bugs/several-groups-omit-checks.md. */
  @Test
  void generatedRunsMissAHostThatFormatsARejoiningReplicaBecauseOfOpenBug() {
    String cluster = "cluster: {voters: 3, spares: 3, groups: 2}";
    String script =
        cluster
            + """
            , steps: [{select_groups: 1}, {write: 3}, {move_replica: {from: A, to: D}},
              {move_replica: {from: B, to: E}}, {move_replica: {from: C, to: F}}, {write: 3},
              {isolate: [A, B, C]}, {change_voters: {to: [A, B, C], until: requested}}, {wait: 10s}]
            """;
    try (Build build = ScriptRuns.loadBuild("raft")) {
      LoadedTarget target =
          build
              .target()
              .withTarget(
                  new ForwardingTarget(build.target().getTarget()) {
                    @Override
                    public GroupHost startHost(GroupHost.Environment environment)
                        throws IOException {
                      return new FormattingHost(super.startHost(environment));
                    }
                  });
      Scenario scenario =
          build.createScenario(ConfigReader.parse("script.yaml", "{" + script + "}"));
      WorkloadExample.assertPass(ScriptRuns.runScript(build, script));
      assertThat(Simulation.runScenario(target, scenario, RunListener.NONE).verdict())
          .isEqualTo(Verdict.VIOLATION);

      assertThat(generateScenarios(build, cluster, 10))
          .extracting(run -> Simulation.runScenario(target, run, RunListener.NONE).violation())
          .containsOnlyNulls();
    }
  }

  /** See journal/bugs/several-groups-omit-checks.md. */
  @Test
  void generatedRunsOmitChecksBecauseOfOpenBug() {
    List<Class<?>> omittedSteps =
        List.of(
            Step.RollBackDisk.class,
            Step.DamageDisk.class,
            Step.Restoring.class,
            Step.RepeatCycle.class,
            Step.SettleUnderLoad.class);
    try (Build build = ScriptRuns.loadBuild("raft")) {
      List<Step> singleGroupSteps = generateSteps(build, "cluster: {groups: 1}");
      List<Step> hostSteps = generateSteps(build, "cluster: {groups: 2}");

      for (Class<?> type : omittedSteps) {
        assertThat(singleGroupSteps).hasAtLeastOneElementOfType(type);
        assertThat(hostSteps).doesNotHaveAnyElementsOfTypes(type);
      }
    }
  }

  private static List<Step> generateSteps(Build build, String yaml) {
    return generateScenarios(build, yaml, 2_000).stream()
        .flatMap(scenario -> scenario.steps().stream())
        .toList();
  }

  private static List<Scenario> generateScenarios(Build build, String yaml, int scenarioCount) {
    ScenarioFactory factory =
        new ScenarioFactory(ConfigReader.parse("run.yaml", yaml), build.target().getTarget(), "0");
    return IntStream.range(0, scenarioCount)
        .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed)))
        .toList();
  }

  /** Gives a rejoining replica the group's initial voters, like a new one. */
  private record FormattingHost(GroupHost host) implements GroupHost {
    @Override
    public CompletionStage<?> createReplica(int groupNumber, boolean rejoining) throws IOException {
      return host.createReplica(groupNumber, /* rejoining= */ false);
    }

    @Override
    public CompletionStage<?> deleteReplica(int groupNumber) throws IOException {
      return host.deleteReplica(groupNumber);
    }

    @Override
    public TargetNode findReplica(int groupNumber) {
      return host.findReplica(groupNumber);
    }

    @Override
    public boolean ignoresOtherGenerations() {
      return host.ignoresOtherGenerations();
    }

    @Override
    public CompletionStage<?> stopHost() {
      return host.stopHost();
    }
  }

  @Test
  void ratisRefusesGrpcWithSeveralGroupsAndNeverDrawsIt() {
    try (Build build = ScriptRuns.loadBuild("ratis")) {
      assertThatThrownBy(
              () ->
                  build.createScenario(
                      ConfigReader.parse(
                          "run.yaml", "{cluster: {groups: 2}, library: {use_grpc: true}}")))
          .hasMessageContaining("library setting 'use_grpc' needs cluster.groups: 1");
      ScenarioFactory factory =
          new ScenarioFactory(
              ConfigReader.parse("run.yaml", "cluster: {groups: 2}"),
              build.target().getTarget(),
              "0");
      for (int seed = 0; seed < 32; seed++) {
        assertThat(factory.createScenario(Schedule.createFresh(0, seed)).library())
            .containsEntry("use_grpc", "false");
      }
    }
  }

  @Test
  void generatedCommandsOfAnExactSizeGoToOneGroup() {
    List<Integer> groupCounts = new ArrayList<>();
    try (Build build = ScriptRuns.loadBuild("raft")) {
      ScenarioFactory factory =
          new ScenarioFactory(
              ConfigReader.parse("run.yaml", "cluster: {groups: 8}"),
              build.target().getTarget(),
              "0");
      for (int seed = 0; seed < 2_000; seed++) {
        int selectedCount = 1;
        for (Step step : factory.createScenario(Schedule.createFresh(0, seed)).steps()) {
          if (step instanceof Step.SelectGroups selection) {
            selectedCount = selection.groups().listNumbers().size();
          } else if (step instanceof Step.WriteSized) {
            groupCounts.add(selectedCount);
          }
        }
      }
    }

    assertThat(groupCounts).hasSizeGreaterThan(20).containsOnly(1);
  }

  @Test
  void reportListsWhatSeveralGroupsExclude() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("run.yaml", "{cluster: {groups: 2}, steps: [{write: 1}]}");

    launcher.runCommand("check", "run.yaml", "--runs", 1, "--output", "out").assertStatus(0);

    assertThat(directory.resolve("out/summary.json"))
        .content()
        .contains("off_with_several_groups", "the full-disk check");
    assertThat(directory.resolve("out/report.html"))
        .content()
        .contains("off in runs with several groups");
  }

  @Test
  void replicaOfAVoterIsNotDeleted() {
    RunOutcome outcome =
        ScriptRuns.runScript("cluster: {groups: 2}, steps: [{write: 1}, {delete_replica: B}]");

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("had not removed B");
  }

  /** C would start with the voters A, B and C, and could win the vote of B's empty successor. */
  @Test
  void replicaIsNotDeletedWhileAnInitialVoterHasYetToStart() {
    try (Build build = ScriptRuns.loadBuild("ratis")) {
      RunOutcome outcome =
          ScriptRuns.runScript(
              build,
              """
              cluster: {voters: 3, spares: 1, groups: 2},
              steps: [{write: 1}, {crash: {nodes: C, kind: process-kill, downtime: 1h}}, {create_group: 2},
                {select_groups: 2}, {write: 3}, {move_replica: {from: B, to: D}}]
              """);

      assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(outcome.message()).contains("C still had the configuration");
    }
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
  void traceOutputHoldsTheRunThatReplacesAPassingOne() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("ack-before-log-sync");
    String script =
        """
        cluster: {groups: 2}
        steps: [{write: 3}, {crash: {nodes: all, kind: power-loss, loss: all}}, {write: 3}]
        """;
    int seed = 0;
    do {
      assertThat(++seed).as("seeds until one run passes").isLessThan(20);
      launcher.writeFile("run.yaml", script + "scenario_seed: " + seed);
    } while (launcher.runCommand("replay", "run.yaml", "--library", mutant).status() != 0);
    launcher.writeFile("run.yaml", script + "seed: " + seed);

    Launcher.Result result =
        launcher.runCommand("replay", "run.yaml", "--library", mutant, "--trace-output", "trace");

    assertThat(result.assertStatus(1).errors()).contains("is replayed instead");
    launcher.runCommand("validate", "trace").assertStatus(1);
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
