package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Strategy;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the bundled releases of MicroRaft. No test depends on one seed. */
class MicroRaftIT {
  private static final Path FINDINGS =
      Path.of(System.getProperty("crashpoint.root"), "examples", "findings");

  /** Runs until a violation's message contains {@code text}, and returns every message seen. */
  private static List<String> searchViolations(
      String target, CampaignConfig config, int runCount, String text) throws InterruptedException {
    List<String> messages = new ArrayList<>();
    try (Build build = Build.loadBuild(TargetBundle.locate(Main.getHome(), target, List.of()))) {
      Campaign campaign = build.createCampaign(config.withOption(Option.RUNS, runCount));
      CampaignTotals totals =
          new SearchTaskRunner(campaign.config(), new RunExecutor(campaign, build.target()))
              .runSearch(
                  new SearchTaskRunner.Host() {
                    @Override
                    public boolean isStopRequested() {
                      return messages.stream().anyMatch(message -> message.contains(text));
                    }

                    @Override
                    public void onRunListed(RunResult result) {
                      result
                          .findings()
                          .forEach(finding -> messages.add(finding.violation().message()));
                    }
                  });
      assertThat(totals.getUndecidedExamples()).isEmpty();
    }
    return messages;
  }

  private static CampaignConfig readFinding(String name) {
    return ConfigReader.read(FINDINGS.resolve("microraft-" + name + ".yaml"))
        .withOption(Option.STRATEGY, Strategy.RANDOM);
  }

  private static CampaignConfig createCampaign(String store) {
    return ConfigReader.parse("campaign", "version: 1\nlibrary: {store: " + store + "}");
  }

  @ParameterizedTest
  @CsvSource({
    "f1-term-without-vote-loses-state, recovered a history through index 0",
    "f2-install-keeps-conflicting-log, its log does not continue the snapshot"
  })
  void showsEachFixedBugOnlyInTheOldRelease(String name, String text) throws InterruptedException {
    assertThat(searchViolations("microraft-0.7", readFinding(name), 10, text))
        .anyMatch(message -> message.contains(text));
    assertThat(searchViolations("microraft", readFinding(name), 10, text)).isEmpty();
  }

  @Test
  void findsTheJoiningVoterBugWithoutAScenario() throws InterruptedException {
    String text = "RaftState.promoteToVotingMember";
    assertThat(searchViolations("microraft", createCampaign("model"), 20_000, text))
        .anyMatch(message -> message.contains(text));
  }

  @Test
  void findsTheLostTermWithoutAScenario() throws InterruptedException {
    String text = "recovered term 0";
    assertThat(searchViolations("microraft-0.7", createCampaign("sqlite"), 2_000, text))
        .anyMatch(message -> message.contains(text));
  }

  @ParameterizedTest
  @ValueSource(strings = {"microraft", "microraft-0.7"})
  void passesVerifyTarget(String target) {
    StringWriter output = new StringWriter();
    int status =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute("verify-target", "--target", target, "--runs", "4");
    assertThat(output.toString().lines().filter(line -> !line.startsWith("unused")))
        .hasSize(15)
        .allMatch(line -> line.startsWith("passed"));
    assertThat(output.toString())
        .containsPattern("unused +capabilities: .*IO_ERROR_HANDLING")
        .contains("getPayloadCodec")
        .doesNotContain("LINEARIZABLE_READS");
    assertThat(status).isEqualTo(ExitStatus.PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "store: rocks, expected one of model",
    "batch_entries: 0, expected an integer from 1",
    "join_as_learner: maybe, expected one of false"
  })
  void rejectsAnInvalidSetting(String setting, String expected, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            "version: 1\ntarget: microraft\nlibrary: {"
                + setting
                + "}\nsteps: [{change_voters: [A, B, D]}]");
    assertError(ExitStatus.BAD_INPUT, expected, "replay", file.toString());
  }

  @Test
  void reportsAMissingJarAsAnError() {
    Path coreJar = Main.getHome().resolve("targets/microraft-0.7/library/microraft.jar");
    Path file = FINDINGS.resolve("microraft-m2-first-start-cannot-restart.yaml");
    assertError(
        ExitStatus.UNDECIDED,
        "RaftSqliteStore",
        "replay",
        file.toString(),
        "--library",
        coreJar.toString());
  }

  private static void assertError(int expectedStatus, String expectedText, String... arguments) {
    StringWriter errors = new StringWriter();
    assertThat(Main.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments))
        .isEqualTo(expectedStatus);
    assertThat(errors.toString()).contains(expectedText);
  }
}
