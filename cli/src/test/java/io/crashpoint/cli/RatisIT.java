package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.probe.ConfirmationRun;
import io.crashpoint.explorer.probe.UnconfirmedViolation;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.RunStarts;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.RunPosition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the bundled release of Apache Ratis. No test depends on one seed. */
class RatisIT {
  private static final Build BUILD =
      Build.loadBuild(TargetBundle.locate(Main.getHome(), "ratis", List.of()));

  @AfterAll
  static void closeBuild() {
    BUILD.close();
  }

  private static Path locateFinding(String name) {
    return Launcher.ROOT.resolve("examples/findings/ratis-" + name + ".yaml");
  }

  @Test
  void namesTheUnsyncedWriteOfAFileWhoseDirectoryWasRenamed() {
    Scenario scenario =
        BUILD.createScenario(ConfigReader.read(locateFinding("r1-installed-snapshot-not-synced")));
    assertThat(listCauseSummaries(scenario))
        .anyMatch(summary -> summary.contains("write of ID/tmp/snapshot-ID/"));
  }

  @Test
  void fillReachesFullSizeAlthoughTheLeaderRetainsItsLogForLaggingVoters() {
    RunOutcome outcome =
        ScriptRuns.runScript(
            BUILD,
            """
            snapshot: {bytes: 20MB}, library: {log_purge_upto_snapshot_index: false},
            steps: [{elect: A}, {write: 1}, {fill: {add_voter: true}}]
            """);

    assertThat(outcome.statistics().getInstallCount()).isEqualTo(1);
    assertThat(outcome.fullSize()).isTrue();
  }

  @Test
  void namesTheCallThatADescriptorLimitFailed() {
    Scenario scenario =
        BUILD.createScenario(
            ConfigReader.parse(
                "limit.yaml",
                """
                steps: [{elect: A}, {write: 3}, {catch_up: all}, {crash: {nodes: B, kind: process-kill}},
                  {limit_descriptors: {nodes: B, duration: 500ms}}, {wait: 3s}]
                """));
    assertThat(listCauseSummaries(scenario)).anyMatch(summary -> summary.contains("the failed "));
  }

  @Test
  void doesNotBlameATornWriteOnAnEarlierError() {
    String script =
        """
        library: {log_segment_size_max: 1000000}
        steps: [{elect: A}, {write: 1}, {catch_up: all}, {wait: 500ms},
          {crash: {nodes: B, kind: enospc, at_call: 1}}, {snapshot: {nodes: B, wait: false}}, {wait: 4s},
          {crash: {nodes: B, kind: power-loss, loss: "zero-tail:1", at_call: 2}},
          {write_sized: {bytes: 2000}}]
        """;
    // Whether the power loss tears the write depends on the seed.
    List<String> summaries =
        IntStream.rangeClosed(1, 8)
            .mapToObj(seed -> ConfigReader.parse("torn.yaml", script + "scenario_seed: " + seed))
            .map(BUILD::createScenario)
            .filter(
                scenario ->
                    Simulation.runScenario(BUILD.target(), scenario, RunListener.NONE).violation()
                        != null)
            .flatMap(scenario -> listCauseSummaries(scenario).stream())
            .toList();

    assertThat(summaries).isNotEmpty().noneMatch(summary -> summary.contains("the failed "));
  }

  @Test
  void namesAnExceptionOfADependencyByItsCaller() {
    Scenario scenario =
        BUILD.createScenario(
            ConfigReader.parse(
                "short.yaml",
                """
                steps: [{elect: A}, {write: 1}, {wait: 1s}, {crash: {nodes: B, kind: process-kill}}]
                addressed_faults: [{node: B, incarnation: 1, phase: follower,
                  role: ID/current/raft-meta.conf.tmp, call: write, occurrence: 1, kind: short-write},
                  {node: B, incarnation: 1, phase: follower,
                  role: ID/current/raft-meta.conf.tmp, call: write, occurrence: 2, kind: enospc}]
                """));
    assertThat(Simulation.runScenario(BUILD.target(), scenario, RunListener.NONE).failureSite())
        .startsWith("InvalidProtocolBufferException in ");
  }

  @Test
  void checksAMajorityAlthoughAVoterChangeFollows() {
    Scenario scenario =
        BUILD.createScenario(
            ConfigReader.parse(
                "majority.yaml",
                """
                steps: [{elect: A}, {write: 1}, {isolate: C}, {settle_majority: C}, {heal: all},
                  {change_voters: [A, B, C, D]}]
                """));
    RunOutcome outcome = Simulation.runScenario(BUILD.target(), scenario, RunListener.NONE);
    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "'A, B, C, D', committed, PASS",
    "'A, B, D', committed, PASS",
    "'A, B, D', requested, INCONCLUSIVE"
  })
  void checksOnlyAMajorityOfEveryRequestedVoterSet(
      String voters, String stage, Verdict expectedVerdict) {
    String script =
        "steps: [{elect: A}, {write: 1}, {change_voters: {to: [%s], until: %s}}, {isolate: A}, {settle_majority: A}]";

    assertThat(ScriptRuns.runScript(BUILD, script.formatted(voters, stage)).verdict())
        .isEqualTo(expectedVerdict);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "snapshot_store: directory",
        "download_snapshots: true",
        "download_snapshots: true, snapshot_store: directory",
        "attach_state_machine_data: true"
      })
  void catchesUpOverGrpcAfterLostSegmentsAndARestart(String librarySettings) {
    String script =
        """
            library: {use_grpc: true, %s}
            snapshot: {bytes: 6KB, chunk_bytes: 1KiB}
            network: {loss_percent: 1, duplicate_percent: 15, reorder_percent: 5, encoded: true}
            steps: [{elect: A}, {write: 5}, {isolate: C}, {write: 30}, {snapshot: [A, B]},
              {crash: {nodes: C, kind: process-kill}}]
            """
            .formatted(librarySettings);
    List<Integer> restoringNodes = new ArrayList<>();
    RunOutcome outcome =
        Simulation.runScenario(
            BUILD.target(),
            BUILD.createScenario(ConfigReader.parse("grpc.yaml", script)),
            new RunListener() {
              @Override
              public void onEvent(
                  long timeMicros, int node, int incarnation, long sequence, Event event) {
                if (event instanceof Event.SnapshotRestored) {
                  restoringNodes.add(node);
                }
              }
            });
    assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASS);
    assertThat(restoringNodes).contains(2);
  }

  @Test
  void replicatesAndRecoversTheLargestCommand() {
    int commandBytes = BUILD.target().getTarget().getSizeLimits().maxCommandBytes();
    Scenario scenario =
        BUILD.createScenario(
            ConfigReader.parse(
                "large.yaml",
                "steps: [{elect: A}, {write_sized: %s}, {catch_up: all}, {crash: {nodes: B, kind: process-kill}}]"
                    .formatted(commandBytes)));

    RunOutcome outcome = Simulation.runScenario(BUILD.target(), scenario, RunListener.NONE);

    assertThat(commandBytes).isGreaterThan(4_000_000);
    assertThat(outcome.verdict()).as("%s", outcome).isEqualTo(Verdict.PASS);
  }

  @Test
  void maskEndsThePreemptionsOfOneIncarnation() {
    Scenario scenario =
        BUILD
            .createScenario(
                ConfigReader.parse(
                    "random.yaml", "{threads: {preemption: random}, steps: [{write: 3}]}"))
            .withMasks(List.of(Mask.createSkippedPreemptions(1, 1)));
    RunOutcome outcome = Simulation.runScenario(BUILD.target(), scenario, RunListener.NONE);
    assertThat(outcome.statistics().getThreadSwitches())
        .extracting(ThreadSwitch::node)
        .containsOnly(0, 2);
  }

  /** The second replay omits the crash, in case the node was about to report a wrong snapshot. */
  @ParameterizedTest
  @CsvSource({"r4-new-voters-with-old-history, 1", "r3-kill-in-install-hides-snapshots, 2"})
  void attributionOmitsACrashOnlyIfItsWindowChangesTheSnapshot(String name, int replayCount) {
    Scenario scenario = BUILD.createScenario(ConfigReader.read(locateFinding(name)));
    RunOutcome outcome = Simulation.runScenario(BUILD.target(), scenario, RunListener.NONE);
    AtomicInteger startCount = new AtomicInteger();

    try (RunStarts unused = new RunStarts(startCount::incrementAndGet)) {
      Attributor.findCauses(BUILD.target(), scenario, outcome);
    }

    assertThat(startCount).hasValue(replayCount);
  }

  private static List<String> listCauseSummaries(Scenario scenario) {
    RunOutcome outcome = Simulation.runScenario(BUILD.target(), scenario, RunListener.NONE);
    return Attributor.findCauses(BUILD.target(), scenario, outcome).stream()
        .map(Cause::summary)
        .toList();
  }

  @Test
  void repeatsAnUnconfirmedProbeWithLongerDowntimesAndASecondCrashAtARead() {
    CampaignConfig config =
        ConfigReader.parse("idle.yaml", "{disk: {model: process}, steps: [{write: 1}]}");
    ScenarioFactory factory =
        new RunExecutor(BUILD.createCampaign(config), BUILD.target()).getScenarioFactory();
    Schedule schedule = Schedule.createFresh(0, 1);
    List<CapturedCrashPoint> points = new ArrayList<>();
    Simulation.runScenario(
        BUILD.target(),
        factory.createScenario(schedule),
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (point.address().role().endsWith("raft-meta.tmp")
                && point.address().phase() == Phase.FOLLOWER
                && point.address().call().isMutation()) {
              points.add(CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)));
            }
          }
        });
    FaultEffect kill = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);
    UnconfirmedViolation violation =
        new UnconfirmedViolation(
            "", false, points.get(0), kill, new UnconfirmedViolation.SecondCrash(0, kill));
    List<Fault> faults =
        ConfirmationRun.confirmViolation(
                BUILD.target(),
                factory,
                violation,
                schedule.withFault(violation.getFault(), null),
                started -> {})
            .schedule()
            .faults();
    assertThat(faults.get(0).effect().downtime()).hasMillis(3200);
    assertThat(faults.get(1).address().call().isMutation()).isFalse();
  }

  @Test
  void keepsTheLogWithAFindingAndListsTheRulesThatAreOff(@TempDir Path directory) throws Exception {
    Launcher.Result result =
        new Launcher(directory)
            .runCommand(
                "check",
                locateFinding("r6-listing-error-formats-storage"),
                "--runs",
                1,
                "--output",
                "out")
            .assertStatus(1);
    assertThat(result.output()).contains("rules off: ", "commit-without-quorum");
    assertThat(result.errors()).doesNotContain("org.apache.ratis");
    try (var files = Files.list(directory.resolve("out/findings"))) {
      assertThat(files.filter(file -> file.toString().endsWith(".log")))
          .isNotEmpty()
          .allSatisfy(file -> assertThat(file).content().contains("B: start RPC server"));
    }
  }
}
