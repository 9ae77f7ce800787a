package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.probe.RecordingFaultPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the bundled releases of SOFAJRaft and jgroups-raft. No test depends on one seed. */
class ThreadedTargetsIT {
  private static final Map<String, Build> BUILDS = new HashMap<>();

  @AfterAll
  static void closeBuilds() {
    BUILDS.values().forEach(Build::close);
  }

  @Test
  void throttledDownloadThatOutlastsTheTimeoutIsNoStall() {
    String script =
        """
        library: {snapshot_throttle: true}, snapshot: {bytes: 1KB, chunk_bytes: 1KiB},
        steps: [{elect: A}, {isolate: B}, {write_sized: 900KB}, {snapshot: [A, C]}, {write: 1},
          {snapshot: [A, C]}, {heal: B}]
        """;
    try (Build build = ScriptRuns.loadBuild("sofajraft")) {
      assertThat(ScriptRuns.runScript(build, script).verdict()).isEqualTo(Verdict.PASS);
    }
  }

  /** With this seed, a consumer spins on an entry that a preempted thread has not published. */
  @Test
  void busyWaitInSofaJraftsQueueEnds() {
    Build build = loadBuild("sofajraft");
    Scenario scenario =
        build.createScenario(
            ConfigReader.parse(
                "scenario",
                """
                scenario_seed: 570
                threads: {preemption: starve}
                steps: [{write: 3}, {burst: 20}, {stop: all}]
                """));

    assertThat(Simulation.runScenario(build.target(), scenario, RunListener.NONE).violation())
        .isNull();
  }

  @Test
  void jgroupsAdapterKeepsLastVoterAfterInheritedRemoval() {
    Scenario scenario =
        createJGroupsScenario(
            """
            cluster: {voters: 2, spares: 0}
            steps:
              - write: 2
              - catch_up: all
              - block: {from: all, to: leader}
              - change_voters: {to: [A], until: requested}
              - wait: 20ms
              - crash: {nodes: all, kind: process-kill}
              - heal: all
              - restart: all
              - wait_for: {event: leadership-start}
              - change_voters: {to: [B], until: requested}
              - wait: 1s
            """);

    assertThat(
            Simulation.runScenario(loadBuild("jgroups-raft").target(), scenario, RunListener.NONE)
                .violation())
        .isNull();
  }

  @Test
  void electsNamedNodeOfJGroupsRaft() {
    LoadedTarget target = loadBuild("jgroups-raft").target();
    List<String> messages = new ArrayList<>();
    for (int seed = 1; seed <= 8; seed++) {
      Scenario scenario =
          createJGroupsScenario("{scenario_seed: " + seed + ", steps: [{elect: A}]}");
      messages.add(Simulation.runScenario(target, scenario, RunListener.NONE).message());
    }

    assertThat(messages).containsOnly("");
  }

  /** With the seeds that violate, the attempts of the first step stall the library. */
  @ParameterizedTest
  @CsvSource({"33791698514342, PASS,", "32, VIOLATION, NO_PROGRESS", "60, VIOLATION, NO_PROGRESS"})
  void decidesARunInWhichElectStallsJGroupsRaft(
      long seed, Verdict expectedVerdict, Rule expectedRule) {
    Scenario scenario =
        createJGroupsScenario(
            "scenario_seed: "
                + seed
                + "\n"
                + """
            cluster: {voters: 3, spares: 1, upgrade_from: 0}
            traffic: {clients: 1, read_percent: 0, delete_percent: 0, compare_and_set_percent: 0, keys: 4, hot_key_percent: 0, value_bytes: 8, boundary_percent: 0, degenerate_percent: 0}
            snapshot: {bytes: 12KB, chunk_bytes: 4KiB, interval: 0}
            disk: {model: portable, latency: 1ms, stall_percent: 0, stall: 100ms, foreign_files: false, short_reads: false}
            network: {delay: 1ms, bandwidth: 0, loss_percent: 0, duplicate_percent: 0, reorder_percent: 0, encoded: false, replay_percent: 0}
            clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms, origin_millis: 1000000000}
            threads: {preemption: none, kept_switches: all}
            library:
              add_after_join: true
              election_protocol: ELECTION
              max_log_cache_size: 1024
              processing_queue_max_size: 9182
              redirect: false
              send_commits_immediately: false
              snapshot_delay_percent: 0
            steps:
              - elect: A
              - write: 4
              - snapshot: B
              - write: 4
              - isolate: B
              - wait: 1s
              - write: 20
              - change_voters: {to: [A, B, D], until: first-committed}
              - isolate: A
              - snapshot: A
              - heal: A
              - change_voters: [A, B, D]
              - heal: B
              - catch_up: B
              - write: 2
              - settle
            """);
    RunOutcome outcome =
        Simulation.runScenario(loadBuild("jgroups-raft").target(), scenario, RunListener.NONE);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(expectedVerdict);
    assertThat(outcome.violation() == null ? null : outcome.violation().rule())
        .isEqualTo(expectedRule);
  }

  @Test
  void electionOfNamedNodeHidesNoStall() {
    Scenario scenario =
        createJGroupsScenario("{scenario_seed: 36, steps: [{write: 3}, {elect: B}, {write: 3}]}");

    assertThat(
            Simulation.runScenario(loadBuild("jgroups-raft").target(), scenario, RunListener.NONE)
                .violation()
                .message())
        .contains("did not apply a saved write");
  }

  @Test
  void attributesAZeroedVoteToItsWriteInsideTheWindowOfAnotherBug() {
    Scenario scenario =
        createJGroupsScenario(
            """
                cluster: {voters: 1, spares: 0}
                steps:
                  - write: 3
                  - snapshot: {nodes: A, optional: true}
                  - wait: 1s
                addressed_faults:
                  - {node: A, incarnation: 1, phase: leader, role: state_snapshot.raft, call: write,
                    occurrence: 1, kind: power-loss, loss: size-before-data}
                """);

    assertThat(summarizeCauses(scenario))
        .singleElement()
        .asString()
        .contains("write of metadata.raft");
  }

  @Test
  void attributesNothingToAFileThatAMaskTreatsAsSynced() {
    Scenario scenario =
        createJGroupsScenario(
                """
                cluster: {voters: 1, spares: 0}
                steps:
                  - write: 3
                  - snapshot: A
                  - wait: 100ms
                  - crash: {nodes: A, loss: size-before-data}
                """)
            .withMasks(List.of(Mask.createSyncedFiles("metadata.raft")));

    assertThat(summarizeCauses(scenario))
        .isNotEmpty()
        .noneMatch(summary -> summary.contains("metadata.raft"));
  }

  @Test
  void attributesAnOverwrittenTermToItsWriteBeforeTheWindowsOfASnapshot() {
    Scenario scenario =
        createJGroupsScenario(
            """
            steps:
              - elect: A
              - write: 3
              - isolate: B
              - write: 3
              - crash: {nodes: leader, kind: process-kill, downtime: 10s}
              - heal: B
              - wait: 5s
              - snapshot: B
              - wait: 100ms
              - crash: {nodes: B, kind: process-kill}
            """);

    assertThat(summarizeCauses(scenario))
        .singleElement()
        .asString()
        .contains("write of metadata.raft");
  }

  /** With 131,000 chunks, a stalled run lasts for virtual hours and exhausts the heap. */
  @Test
  void generatesFewChunksForALibraryThatSendsWholeSnapshots() {
    Build build = loadBuild("jgroups-raft");
    ScenarioFactory factory =
        new ScenarioFactory(ConfigReader.createDefault(), build.target().getTarget(), build.id());

    for (long seed = 1; seed <= 1000; seed++) {
      Settings settings = factory.createScenario(Schedule.createFresh(0, seed)).settings();
      assertThat(
              settings.getLong(ClusterSettings.SNAPSHOT_BYTES)
                  / settings.getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES))
          .as("chunks of seed %d", seed)
          .isLessThan(2000);
    }
  }

  @Test
  void namesTheWriteWhoseSlowSyncACrashInterrupted() {
    Scenario scenario =
        createJGroupsScenario(
            """
                cluster: {voters: 1, spares: 0}
                traffic: {value_bytes: 8KiB}
                steps:
                  - elect: A
                  - burst: {count: 8, nodes: A}
                  - wait: 100ms
                  - crash: {nodes: A, loss: zero-tail}
                addressed_faults:
                  - {node: A, incarnation: 1, phase: leader, role: entries.raft, call: sync,
                    occurrence: 1, kind: slow-call, downtime: 1s}
                """);

    assertThat(summarizeCauses(scenario))
        .singleElement()
        .asString()
        .contains("write of entries.raft")
        .doesNotContain("by formatting");
  }

  @Test
  void sendsFewCopiesOfALargeSnapshotToASlowFollower() {
    Scenario scenario =
        createJGroupsScenario(
            """
                snapshot: {bytes: 10MB}
                steps:
                  - write: 3
                  - catch_up: all
                  - isolate: B
                  - write: 20
                  - snapshot: [A, C]
                  - heal: B
                  - crash: {nodes: B, kind: slow-call, phase: install, at_call: 1, downtime: 1200ms}
                  - catch_up: B
                """);
    List<Event> snapshots = new ArrayList<>();
    loadBuild("jgroups-raft")
        .collectEvidence(
            scenario,
            (node, incarnation, sequence, event) -> {
              if (event instanceof Event.MessageReceived received
                  && received.message().kind() == Message.Kind.SNAPSHOT_CHUNK) {
                snapshots.add(event);
              }
            });

    // One copy for each heartbeat interval of the slow call would be 24.
    assertThat(snapshots).hasSizeBetween(1, 12);
  }

  /** Reads 1 and 2 scan the log, 3 and 4 apply its entry, and the rest are the adapter's. */
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void reportsNoHoleAfterAnErrorInTheReadBack(int occurrence) {
    Scenario scenario =
        createJGroupsScenario(
            """
                cluster: {voters: 1, spares: 0}
                steps:
                  - write: 1
                  - wait: 100ms
                  - crash: {nodes: A, kind: process-kill, downtime: 10ms}
                  - wait: 1s
                addressed_faults:
                  - {node: A, incarnation: 2, phase: recovery, role: entries.raft, call: read,
                    occurrence: %d, kind: eio}
                """
                .formatted(occurrence));
    RunOutcome outcome =
        Simulation.runScenario(loadBuild("jgroups-raft").target(), scenario, RunListener.NONE);

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.unreachedFaultCount()).isZero();
  }

  @Test
  void recordsNoFullDiskAtAnOverwriteWhereAReplayWouldInjectNone() {
    Scenario scenario =
        createJGroupsScenario("{cluster: {voters: 1, spares: 0}, steps: [{write: 3}]}");
    List<String> overwrittenPaths = new ArrayList<>();
    RecordingFaultPolicy policy =
        new RecordingFaultPolicy(
            point -> {
              if (point.call().kind() != CallKind.WRITE || point.call().needsSpace()) {
                return null;
              }
              overwrittenPaths.add(point.call().path());
              return FaultEffect.create(FaultKind.ENOSPC, Loss.NONE);
            });
    LoadedTarget target = loadBuild("jgroups-raft").target();

    RunOutcome outcome = Simulation.runScenario(target, scenario, RunListener.NONE, policy);

    assertThat(overwrittenPaths).isNotEmpty();
    assertThat(policy.getFaults()).isEmpty();
    assertThat(outcome.traceDigest())
        .isEqualTo(Simulation.runScenario(target, scenario, RunListener.NONE).traceDigest());
  }

  private static Scenario createJGroupsScenario(String text) {
    return loadBuild("jgroups-raft").createScenario(ConfigReader.parse("scenario", text));
  }

  private static List<String> summarizeCauses(Scenario scenario) {
    LoadedTarget target = loadBuild("jgroups-raft").target();
    RunOutcome outcome = Simulation.runScenario(target, scenario, RunListener.NONE);
    return Attributor.findCauses(target, scenario, outcome).stream().map(Cause::summary).toList();
  }

  private static Build loadBuild(String target) {
    return BUILDS.computeIfAbsent(
        target, key -> Build.loadBuild(TargetBundle.locate(Main.getHome(), key, List.of())));
  }
}
