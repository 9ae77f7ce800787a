package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.Finding;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.location.PreemptionTrial;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreemptionIT {
  private static final String OUTPUT = "output";
  private static final String UNSHRUNK_SWITCHES_SCENARIO =
      """
      scenario_seed: 614209457803212
      cluster: {voters: 3, spares: 2, upgrade_from: 0}
      traffic: {clients: 1, read_percent: 0, delete_percent: 10, compare_and_set_percent: 20,
        keys: 4, hot_key_percent: 0, value_bytes: 100, boundary_percent: 30}
      snapshot: {bytes: 22KiB, chunk_bytes: 1KiB, interval: 7}
      disk: {model: linux, latency: 2ms, stall_percent: 0, stall: 100ms}
      network: {delay: 1ms, bandwidth: 23405, loss_percent: 2, duplicate_percent: 15,
        reorder_percent: 3}
      clock: {skew_percent: 0, offset: 10m, election_timeout: 200ms, heartbeat_interval: 50ms}
      threads: {preemption: starve}
      library: {catch_up_election_timeouts: 20, max_batch_entries: 16, pipeline_depth: 4,
        pre_vote: true, retained_entries: 0, segment_bytes: 128}
      steps:
        - elect: all
        - write: 3
        - wait: 7030us
        - snapshot: {nodes: A, wait: false}
        - write: 1
        - write: {count: 5, wait: false}
        - write: 6
        - settle
      addressed_faults:
        - {node: B, incarnation: 1, phase: follower, role: "snapshot/N.snapshot.tmp", call: write,
          occurrence: 24, kind: power-loss, downtime: 10ms, peers: all}
      """;

  @Test
  void attributesARaceToOneMethodAmongManySwitches() {
    TargetBundle bundle =
        TargetBundle.locate(
            Path.of(System.getProperty("crashpoint.home")),
            "raft",
            List.of(Launcher.buildMutant("checksum-instance-shared-between-threads")));
    try (Build build = Build.loadBuild(bundle)) {
      Scenario scenario =
          build.createScenario(ConfigReader.parse("scenario", UNSHRUNK_SWITCHES_SCENARIO));
      RunOutcome outcome = Simulation.runScenario(build.target(), scenario, RunListener.NONE);
      Cause cause = Attributor.findCauses(build.target(), scenario, outcome).get(0);
      Finding finding =
          new Finding(
              FindingGroup.create(cause.createFinding("seed", outcome), 0, "default"),
              cause,
              "seed",
              scenario,
              Objects.requireNonNull(outcome.violation()),
              outcome.traceDigest(),
              1);

      Cause attributed =
          PreemptionTrial.addPreemptions(build.target(), finding, outcome.statistics()).cause();

      assertThat(
              outcome.statistics().getThreadSwitches().stream().map(ThreadSwitch::site).distinct())
          .hasSizeGreaterThan(4);
      assertThat(attributed.repair()).startsWith("no preemption at Encoding.computeChecksum");
      assertThat(attributed.stacks())
          .filteredOn(stack -> stack.kind() == Cause.StackKind.PREEMPTION)
          .flatMap(Cause.Stack::frames)
          .isNotEmpty()
          .allMatch(frame -> frame.formatTopLevelMethod().endsWith("computeChecksum"));
    }
  }

  @Test
  void defaultCampaignFindsARaceAndReplaysItsSwitches(@TempDir Path directory) throws IOException {
    findAndReplayRace(directory, "{}");
  }

  /** The first finding may be too rare for the trial that proves the repair. */
  @Test
  void defaultCampaignNamesTheRacingMethod(@TempDir Path directory) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("checksum-instance-shared-between-threads");
    launcher
        .runCommand(
            "check",
            "--library",
            mutant,
            "--runs",
            20,
            "--seed",
            1,
            "--threads",
            2,
            "--output",
            OUTPUT)
        .assertStatus(1);

    assertThat(launcher.readSummary(OUTPUT).get("findings"))
        .anySatisfy(PreemptionIT::assertNamesRacingMethod);
  }

  /** With crashes, the race can show as a crash window, whose repair names only that window. */
  @Test
  void campaignWithoutCrashesNamesTheRacingMethod(@TempDir Path directory) throws IOException {
    assertNamesRacingMethod(
        findAndReplayRace(directory, "{strategy: random, faults: {crashes: 0, io_errors: 0}}"));
  }

  private static void assertNamesRacingMethod(JsonNode finding) {
    assertThat(finding.get("repair").asText())
        .startsWith("no preemption at Encoding.computeChecksum");
    assertThat(finding.at("/suspected_locations").valueStream().limit(3))
        .anyMatch(location -> location.get("method").asText().equals("computeChecksum"));
  }

  /** Returns the first finding of the campaign {@code configText} with seed 1. */
  private static JsonNode findAndReplayRace(Path directory, String configText) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path mutant = Launcher.buildMutant("checksum-instance-shared-between-threads");
    Path config = launcher.writeFile("campaign.yaml", configText);
    String output =
        launcher
            .runCommand(
                "check",
                config,
                "--library",
                mutant,
                "--fail-fast",
                "--seed",
                1,
                "--threads",
                2,
                "--output",
                OUTPUT)
            .assertStatus(1)
            .output();
    JsonNode finding = launcher.readSummary(OUTPUT).at("/findings/0");
    String file = OUTPUT + "/findings/" + finding.get("id").asText() + ".yaml";

    assertThat(output).contains("preempted", "us at Encoding.computeChecksum(Encoding.java:");
    assertThat(directory.resolve(file)).content().containsPattern("kept_switches: \"?s[0-9a-f]+");
    for (String source : List.of(finding.get("seed").asText(), file)) {
      Launcher.Result result =
          launcher
              .runCommand("replay", source, "--config", config, "--library", mutant, "--json")
              .assertStatus(1);
      assertThat(result.parseOutput().get("trace_digest")).isEqualTo(finding.get("trace_digest"));
    }
    return finding;
  }
}
