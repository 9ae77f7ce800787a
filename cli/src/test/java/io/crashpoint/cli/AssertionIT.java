package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.cli.WorkloadExample.Edit;
import io.crashpoint.model.Rule;
import io.crashpoint.simulator.RunOutcome;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed assert statement is a finding, whatever the target does with its error. */
class AssertionIT {
  private static final String HIDDEN_FAILURE =
      """
      static void runStartup(Path directory) {
        try { assert directory == null : "balance is negative"; } catch (Throwable ignored) {}
      }
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"raft", "jgroups-raft"})
  void reportsAssertionThatTargetCatches(String targetName) throws IOException {
    assertThat(replayScenario(targetName, HIDDEN_FAILURE, "").assertStatus(1).output())
        .contains("AssertionError: balance is negative", "TestWorkload.runStartup");
  }

  @Test
  void passesTrueAssertionAndHandledError() throws IOException {
    String members =
        """
        static int conditionCount;
        static void runStartup(Path directory) {
          assert ++conditionCount > 0;
          if (conditionCount == 0) throw new IllegalStateException("the condition did not run");
          try { throw new AssertionError("no assert statement"); } catch (AssertionError handled) {}
        }
        """;
    replayScenario("raft", members, "").assertStatus(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "stock/StockClient.java | heldCount = count; | a client",
        "stock/Stock.java | public void checkInvariants() { | the state"
      })
  void reportsAssertionOfWorkloadAsBrokenInvariant(String sourcePath, String code, String subject)
      throws IOException {
    Edit edit = new Edit(code, code + " assert hashCode() != hashCode() : \"unequal\";");

    RunOutcome outcome =
        new WorkloadExample("service-workload", sourcePath)
            .runScript(directory, "raft", WorkloadExample.formatScript("{write: 20}"), edit);

    WorkloadExample.assertViolation(outcome, Rule.WORKLOAD_INVARIANT, "an invariant of " + subject);
  }

  @Test
  void settingDisablesAssertions() throws IOException {
    replayScenario("raft", HIDDEN_FAILURE, "jvm: {assertions: false}\n").assertStatus(0);
  }

  @Test
  void campaignFindsAssertionAndItsFindingReplays() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path target = StartupWorkload.buildTarget(directory, "raft", HIDDEN_FAILURE);
    launcher
        .runCommand("check", "--target", target, "--fail-fast", "--threads", 2, "--output", "out")
        .assertStatus(1);
    String id = launcher.readSummary("out").at("/findings/0/id").asText();
    launcher
        .runCommand("replay", "out/findings/" + id + ".yaml", "--target", target)
        .assertStatus(1);
  }

  private Launcher.Result replayScenario(String targetName, String members, String settings)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("scenario.yaml", settings + "scenario_seed: 1\nsteps: [{write: 1}]\n");
    Path target = StartupWorkload.buildTarget(directory, targetName, members);
    return launcher.runCommand("replay", "scenario.yaml", "--target", target);
  }
}
