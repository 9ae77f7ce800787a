package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.OutputDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The start of a campaign in an output directory that holds a finished report. */
class OutputReuseIT {
  private static final String FINDING = "findings/double-vote-000001.yaml";
  private static final String JAR = "builds/0123456789abcdef/library/library.jar";
  private static final String SUMMARY =
      """
      {"version": 1, "target": "raft", "verdict": "pass", "findings": []}
      """;

  @TempDir Path directory;

  @BeforeEach
  void writeReport() throws IOException {
    try (OutputDirectory output = new OutputDirectory(directory.resolve("out"))) {
      output.startCampaign(List.of());
      output.writeFiles(
          Map.of(
              "summary.json",
              SUMMARY.getBytes(StandardCharsets.UTF_8),
              FINDING,
              BaselineChainIT.IDLE.getBytes(StandardCharsets.UTF_8),
              JAR,
              Files.readAllBytes(Launcher.buildMutant("ack-before-log-sync"))));
    }
  }

  @Test
  void aMissingTemporaryDirectoryArchivesTheReportAndKeepsTheInputs() {
    Launcher launcher =
        new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx1g -Djava.io.tmpdir=missing"));

    Launcher.Result result =
        launcher
            .runCommand("check", "out/" + FINDING, "--library", "out/" + JAR, "--output", "out")
            .assertStatus(3);

    assertThat(directory.resolve("out/summary.json")).doesNotExist();
    assertThat(directory.resolve("out/previous/summary.json")).hasContent(SUMMARY);
    assertThat(result.errors()).contains("cannot create a directory in java.io.tmpdir");
    assertInputsExist();
  }

  @Test
  void refusesABaselineThatItWouldReplace() throws IOException {
    writeReport();

    Launcher.Result result =
        new Launcher(directory)
            .runCommand("check", "--runs", 1, "--baseline", "out/previous", "--output", "out")
            .assertStatus(2);

    assertThat(result.errors()).contains("would replace its own input out/previous");
    assertThat(directory.resolve("out/superseded/summary.json")).hasContent(SUMMARY);
  }

  @Test
  void refusesSavedFindingsThatItWouldReplace() throws IOException {
    writeReport();
    Files.writeString(directory.resolve("saved.yaml"), "saved_findings: out/previous/findings\n");

    Launcher.Result result =
        new Launcher(directory).runCommand("check", "saved.yaml", "--output=out").assertStatus(2);

    assertThat(result.errors()).contains("would replace its own input", "out/previous");
  }

  @Test
  void helpMovesNothing() {
    new Launcher(directory).runCommand("check", "--output", "out", "--help").assertStatus(0);

    assertThat(directory.resolve("out/summary.json")).hasContent(SUMMARY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"out", "other"})
  void aSupersededReportIsStillABaseline(String outputDirectory) throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("idle.yaml", BaselineChainIT.IDLE);
    launcher.runCommand("check", "--unknown", "--output", "out").assertStatus(2);

    launcher
        .runCommand("check", "idle.yaml", "--baseline", "out", "--output", outputDirectory)
        .assertStatus(0);

    assertThat(directory.resolve(outputDirectory)).isDirectoryNotContaining("glob:**/superseded");
  }

  @Test
  void aCheckoutThatDoesNotBuildSupersedesTheReport() {
    String script =
        """
        mkdir -p bin cli/src/main/bin
        ln -s "$(type -P false)" bin/mvn
        cp "$0/crashpoint" . && cp "$0/cli/src/main/bin/crashpoint" cli/src/main/bin
        PATH=$PWD/bin:$PATH ./crashpoint check --output out
        """;

    new Launcher(directory)
        .runProcess(List.of("bash", "-c", script, Launcher.ROOT.toString()))
        .assertStatus(3);

    assertThat(directory.resolve("out/summary.json")).doesNotExist();
  }

  @Test
  void keepsTheCanaryAndIncludedFiles() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path config =
        launcher.writeFile(
            "gate.yaml",
            BaselineChainIT.LOG_CRASH
                + "include: out/%s\nrequire: {canary: out/%s}".formatted(FINDING, JAR));

    launcher.runCommand("check", config, "--output", "out").assertStatus(0);

    assertInputsExist();
  }

  @Test
  void readsAConfigurationFromAnUnlinkedStandardInput() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("idle.yaml", BaselineChainIT.IDLE);
    String script = "exec <idle.yaml && rm idle.yaml && \"$0\" check /dev/stdin --output out";

    launcher
        .runProcess(List.of("bash", "-c", script, Launcher.ROOT + "/cli/src/main/bin/crashpoint"))
        .assertStatus(0);
  }

  private void assertInputsExist() {
    assertThat(directory.resolve("out").resolve(FINDING)).exists();
    assertThat(directory.resolve("out").resolve(JAR)).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing.yaml", "--unknown", "--seed", "--runs=x"})
  void refusedInputWithdrawsTheVerdictAndKeepsBothReports(String argument) throws IOException {
    writeReport();

    new Launcher(directory)
        .runCommand("check", argument, "--output", "out", "--library", "out/" + JAR)
        .assertStatus(2);

    assertThat(directory.resolve("out/summary.json")).doesNotExist();
    assertThat(directory.resolve("out/superseded/summary.json")).hasContent(SUMMARY);
    assertThat(directory.resolve("out/previous/summary.json")).hasContent(SUMMARY);
    assertThat(directory.resolve("out/previous").resolve(FINDING)).exists();
    assertInputsExist();
  }
}
