package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.report.terminal.ViolationText;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.triage.finding.Cause;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the bundled release of Kafka. */
class KafkaIT {
  private static final Path FINDINGS = Launcher.ROOT.resolve("examples/findings");
  private static Build build;

  @BeforeAll
  static void loadBuild() {
    build = Build.loadBuild(TargetBundle.locate(Main.getHome(), "kafka", List.of()));
  }

  @AfterAll
  static void closeBuild() {
    build.close();
  }

  @Test
  void recordsMayBeReadAndSentAfterTheLeaderHasSteppedDown() {
    String script =
        "{cluster: {voters: 5}, library: {file_send_delay_percent: 95, controller.quorum.append.linger.ms: 0},"
            + " steps: [{elect: A}, {write: 2}, {wait: 1s}, {burst: {count: 1, nodes: A}}, {wait: 5ms}, {transfer: B}, {wait: 1s}]}";
    List<Event> leaderEvents = new ArrayList<>();

    RunOutcome outcome =
        Simulation.runScenario(
            build.target(),
            build.createScenario(ConfigReader.parse("test", script)),
            new RunListener() {
              @Override
              public void onEvent(
                  long timeMicros, int node, int incarnation, long sequence, Event event) {
                if (node == 0) {
                  leaderEvents.add(event);
                }
              }
            });

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
    assertThat(
            leaderEvents.stream()
                .dropWhile(event -> !(event instanceof Event.SteppedDown))
                .takeWhile(event -> !(event instanceof Event.BecameLeader)))
        .anyMatch(
            event ->
                event instanceof Event.MessageSent sent
                    && sent.message().kind() == Message.Kind.APPEND_REQUEST);
  }

  @Test
  void aRecoveryIsAttributedToTheErrorThatItNeeds() throws IOException {
    String text =
        Files.readString(FINDINGS.resolve("kafka-k18-failed-listing-hides-log.yaml"))
            + "  - {node: B, incarnation: 2, phase: recovery, call: rename, occurrence: 1, kind: eio,"
            + " role: __cluster_metadata-N/quorum-state.tmp}";
    Evidence evidence =
        build.collectEvidence(
            build.createScenario(ConfigReader.parse("test", text)),
            (node, incarnation, sequence, event) -> {});

    assertThat(evidence.outcome().unreachedFaultCount()).isZero();
    assertThat(build.findCauses(evidence))
        .map(Cause::summary)
        .singleElement()
        .asString()
        .contains("after the failed list");
  }

  @Test
  void attributesATornWriteToItsCrashWindow() {
    Path file = Launcher.ROOT.resolve("cli/src/test/resources/kafka-torn-write.yaml");
    Evidence evidence =
        build.collectEvidence(
            build.createScenario(ConfigReader.read(file)),
            (node, incarnation, sequence, event) -> {});

    assertThat(build.findCauses(evidence))
        .map(Cause::summary)
        .singleElement()
        .asString()
        .startsWith("A power loss right after the write of __cluster_metadata-N/N.log");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "k1-install-leaves-hole | power-loss, loss: none | process: needs no power loss",
        "k2-recovered-log-is-not-synced | process-kill | linux: a power loss on ext4 or XFS can",
        "k3-io-error-empties-log | process-kill | the run also has an I/O error",
        "k6-torn-base-offset | process-kill | not measured on ext4 or XFS"
      })
  void describesTheDiskModelByWhatWasLost(String name, String killReplacement, String expected)
      throws IOException {
    String text =
        Files.readString(FINDINGS.resolve("kafka-" + name + ".yaml"))
            .replace("process-kill", killReplacement);
    Evidence evidence =
        build.collectEvidence(
            build.createScenario(ConfigReader.parse(name, text)),
            (node, incarnation, sequence, event) -> {});

    assertThat(evidence.outcome().violation()).isNotNull();
    assertThat(ViolationText.formatEvidence(evidence).contains("power-loss (loss"))
        .isEqualTo(!evidence.describeDiskModel().contains("needs no power loss"));
    assertThat(evidence.describeDiskModel()).contains(expected);
  }

  @Test
  void showsTheLaggingVoterAfterTheHole(@TempDir Path directory) throws IOException {
    Path scenario = FINDINGS.resolve("kafka-k1-lagging-voter-diverges.yaml");
    JsonNode result =
        new Launcher(directory)
            .runCommand("replay", "--keep-going", "--json", scenario)
            .assertStatus(ExitStatus.VIOLATION)
            .parseOutput();
    assertThat(result.get("later_violations"))
        .map(JsonNode::asText)
        .anyMatch(
            text -> text.contains(": E ") && text.endsWith("(data incorrect, voters incorrect)"));
  }

  @Test
  void logsWithTheConfigurationOfTheTarget() {
    Evidence evidence =
        build.collectEvidence(
            build.createScenario(
                ConfigReader.read(FINDINGS.resolve("kafka-k3-io-error-empties-log.yaml"))),
            (node, incarnation, sequence, event) -> {});

    // The checker's own configuration would put the real time and the thread after the node.
    assertThat(evidence.log().formatLines()).anyMatch(line -> line.contains(" B WARN LogLoader"));
  }

  @Test
  void passesVerifyTarget() {
    StringWriter output = new StringWriter();
    int status =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute("verify-target", "--target", "kafka", "--runs", "4");
    assertThat(status).as(output.toString()).isEqualTo(ExitStatus.PASS);
  }
}
