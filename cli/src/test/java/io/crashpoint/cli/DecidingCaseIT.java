package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class DecidingCaseIT {
  @TempDir Path directory;

  @Test
  void goodLibraryPassesAndReachesBothHistories() throws IOException {
    Launcher launcher = new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx1g"));
    String output =
        launcher
            .runCommand("check", Launcher.DECIDING_CASE, "--threads", 2, "--output", "out")
            .assertStatus(0)
            .output();

    String[] tables = output.split("profile ");
    assertThat(tables).hasSize(4);
    List<String> newVoters = List.of("A,B,C", "joint A,B,C -> A,B,D", "A,B,D");
    for (int index = 0; index < newVoters.size(); index++) {
      assertThat(tables[index + 1])
          .containsPattern("crash point +runs +B's data +B's voters +history")
          .containsPattern("correct +correct +old +A,B,C +0\n")
          .containsPattern("correct +correct +new +" + newVoters.get(index) + " +0\n")
          .doesNotContain("incorrect", "unknown");
    }
    assertThat(launcher.readSummary("out").at("/situations/crash-in-recovery").asLong())
        .isPositive();
  }

  /** Without second crashes, a request that happens to be resent after a restart cannot count. */
  @Test
  void crashInAResentRequestIsSwept() throws IOException {
    Launcher launcher = new Launcher(directory);
    String config =
        Files.readString(Launcher.DECIDING_CASE).replace("recovery: true", "recovery: false");
    assertThat(config).contains("recovery: false");
    launcher
        .runCommand(
            "check",
            launcher.writeFile("case.yaml", config),
            "--library",
            Launcher.buildMutant("overlap-truncated-then-rewritten"),
            "--fail-fast",
            "--threads",
            2,
            "--output",
            "out")
        .assertStatus(1);

    assertThat(launcher.readSummary("out").at("/findings/0/rule").asText())
        .isEqualTo("durable-entry-lost");
  }

  /** Without a slow node, few timings deliver a message during a recovery. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void serviceDuringARecoveryIsFoundWithoutASlowNode(int seed) throws IOException {
    Launcher launcher = new Launcher(directory);
    String config =
        Files.readString(Launcher.DECIDING_CASE)
            .replace("recovery: true", "recovery: false")
            .replaceAll("(?m)^.*slow_down.*\n", "");

    launcher
        .runCommand(
            "check",
            launcher.writeFile("case.yaml", config),
            "--library",
            Launcher.buildMutant("serves-before-recovery-finishes"),
            "--seed",
            seed,
            "--fail-fast",
            "--threads",
            2,
            "--output",
            "out")
        .assertStatus(1);
  }

  /** With these seeds, only the script's own steps cause the race that each mutant needs. */
  @ParameterizedTest
  @CsvSource({
    "overlap-truncated-then-rewritten, 2, durable-entry-lost",
    "serves-before-recovery-finishes, 8, active-before-recovery"
  })
  void mutantIsCaughtWithAnotherTiming(String mutant, int seed, String rule) throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher
        .runCommand(
            "check",
            Launcher.DECIDING_CASE,
            "--library",
            Launcher.buildMutant(mutant),
            "--seed",
            seed,
            "--fail-fast",
            "--threads",
            2,
            "--output",
            "out")
        .assertStatus(1);

    assertThat(launcher.readSummary("out").at("/findings/0/rule").asText()).isEqualTo(rule);
  }

  @ParameterizedTest
  @CsvSource({
    "snapshot-and-voters-saved-separately, wrong-recovered-voters, correct, incorrect",
    "log-dropped-before-snapshot-durable, durable-entry-lost, incorrect, correct",
    "overlap-truncated-then-rewritten, durable-entry-lost, incorrect, correct",
    "old-log-kept-after-install-crash, incoherent-recovery, incorrect, correct",
    "install-ignores-snapshot-voters, wrong-voters, correct, incorrect"
  })
  void mutantIsCaughtWithTheRightAnswers(String mutant, String rule, String data, String voters)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher
        .runCommand(
            "check",
            Launcher.DECIDING_CASE,
            "--library",
            Launcher.buildMutant(mutant),
            "--fail-fast",
            "--threads",
            2,
            "--output",
            "out")
        .assertStatus(1);

    JsonNode finding = launcher.readSummary("out").at("/findings/0");
    assertThat(Stream.of("rule", "data", "voters").map(field -> finding.get(field).asText()))
        .containsExactly(rule, data, voters);
  }
}
