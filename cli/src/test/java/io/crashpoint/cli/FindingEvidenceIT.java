package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.finding.ShrunkFinding;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.report.terminal.ViolationText;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.RunStarts;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.Finding;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
import io.crashpoint.triage.shrink.ShrinkBudget;
import io.crashpoint.triage.shrink.Shrinker;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A finding's report and file say what happened in its run. */
class FindingEvidenceIT {
  /** Loses a snapshot and an acknowledged entry in one power loss. */
  private static final String TWO_LOSSES =
      "scenario_seed: 1\nsteps: [{elect: A}, {write: 2}, {snapshot: B}, {write: 4}, {wait: 1s}, {crash: {nodes: B, at_call: 2}}, {write: 1}]\n";

  @TempDir Path directory;

  @Test
  void theLostEffectsOmitWhatAMaskKeeps() throws IOException {
    assertThat(replayFile(TWO_LOSSES).output()).contains(".snapshot: 0 bytes long");

    assertThat(
            replayFile(
                    TWO_LOSSES + "masks: [" + Mask.createSyncedFiles("snapshot/N.snapshot") + "]")
                .output())
        .contains(".log: ")
        .doesNotContain(".snapshot: 0 bytes long", "unsynced  write data/snapshot/");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "log/N.log in WriteAheadLog.writeBatch",
        "snapshot/N.snapshot.tmp in TemporaryFile.appendBytes"
      })
  void theJsonOfARunWithTwoCausesNamesThatOfTheFile(String write) throws IOException {
    String signature = "unsynced-write of " + write;
    String header = "finding: {id: " + Signatures.computeId(signature) + "}\n";

    assertThat(replayFile(header + TWO_LOSSES, "--json").parseOutput().get("signature").asText())
        .isEqualTo(signature);
  }

  @Test
  void aStepThatInjectsNothingOnTheFaultyBuildIsNotRequiredOfTheFixedOne() {
    CampaignConfig config =
        ConfigReader.parse(
            "test",
            "steps: [{write: 2}, {snapshot: B}, {write: 4}, {crash: {nodes: B, downtime: 1s}}, {crash: B}]\nscripted_steps: 0");
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");
    try (Build faulty =
            Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of(mutant)));
        Build fixed = Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of()))) {
      Scenario scenario = faulty.createScenario(config);
      RunOutcome outcome = Simulation.runScenario(faulty.target(), scenario, RunListener.NONE);
      Cause cause = Attributor.findCauses(faulty.target(), scenario, outcome).get(0);
      Finding finding =
          new Finding(
              FindingGroup.create(cause.createFinding("seed", outcome), 0, "test"),
              cause,
              "seed",
              scenario,
              outcome.violation(),
              outcome.traceDigest(),
              1);

      String fileText =
          new Shrinker.Result(finding, outcome.statistics(), 0, 0)
              .finding()
              .formatFile("raft", faulty.describeOrigin());

      Scenario saved = fixed.createScenario(ConfigReader.parse("finding", fileText));
      assertThat(Simulation.runScenario(fixed.target(), saved, RunListener.NONE).verdict())
          .isEqualTo(Verdict.PASS);
      assertThat(fileText).containsOnlyOnce("optional: true");
    }
  }

  @Test
  void theShrinkersLastRunGivesTheEvidenceOfTheFile() {
    CampaignConfig config = ConfigReader.parse("test", TWO_LOSSES);
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");
    try (Build build =
        Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of(mutant)))) {
      Scenario scenario = build.createScenario(config);
      RunOutcome outcome = Simulation.runScenario(build.target(), scenario, RunListener.NONE);
      String seed = build.createFactory(config).formatSeed(Schedule.createFresh(0, 0));
      RunFinding example =
          Attributor.findCauses(build.target(), scenario, outcome)
              .get(0)
              .createFinding(seed, outcome);
      AtomicInteger runCount = new AtomicInteger();

      ShrunkFinding shrunk;
      try (RunStarts unused = new RunStarts(runCount::incrementAndGet)) {
        shrunk =
            ShrunkFinding.shrinkGroup(
                build,
                config,
                true,
                FindingGroup.create(example, 0, "test"),
                ShrinkBudget.BRIEF,
                Set.of(),
                "",
                Instant.EPOCH,
                () -> true,
                /* propertyTrials= */ null);
      }

      Evidence replayed =
          build.collectEvidence(
              build.createScenario(ConfigReader.parse("finding", shrunk.fileText())),
              (node, incarnation, sequence, event) -> {});
      assertThat(replayed.outcome().traceDigest()).isEqualTo(shrunk.traceDigest());
      assertThat(shrunk.evidence().text().readText())
          .isEqualTo(ViolationText.formatEvidence(replayed));
      assertThat(runCount).hasValue(2);
    }
  }

  private Launcher.Result replayFile(String text, Object... options) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path library = Launcher.buildMutant("ack-before-log-sync", "snapshot-published-unsynced");
    Stream<Object> command =
        Stream.of("replay", launcher.writeFile("scenario.yaml", text), "--library", library);
    return launcher
        .runCommand(Stream.concat(command, Stream.of(options)).toArray())
        .assertStatus(1);
  }
}
