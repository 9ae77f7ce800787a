package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class JvmRestartIT {
  private static final String ONE_JVM = "-XX:TieredStopAtLevel=1";

  @TempDir Path directory;

  @Test
  void givesTheSameRunsInTwoJvmsAsInOne() throws IOException {
    JsonNode expected = runCheck(ONE_JVM, 1, "--runs=100");
    JsonNode restarted = runCheck("-Dcrashpoint.restartCpuSeconds=1.5", 2, "--runs=100");

    assertThat(restarted.get("verdict").asText()).isEqualTo("pass");
    assertThat(restarted.get("campaign_digest")).isEqualTo(expected.get("campaign_digest"));
    assertThat(directory.resolve("output/runs.ndjson")).content().hasLineCount(100);
    assertThat(directory.resolve("output/previous/runs.ndjson")).content().hasLineCount(100);
    assertThat(directory.resolve("output")).isDirectoryNotContaining("glob:**/res{ume,tart}-*");
  }

  @Test
  void givesTheSameFindingInTwoJvmsAsInOne() throws IOException {
    String library = "--library=" + Launcher.buildMutant("ack-before-log-sync");
    JsonNode expected = runCheck(ONE_JVM, 1, library);
    JsonNode restarted = runCheck("-Dcrashpoint.restartCpuSeconds=0.5", 2, library);

    assertThat(restarted.get("verdict").asText()).isEqualTo("violation");
    assertThat(restarted.requiredAt("/findings/0/seed")).isEqualTo(expected.at("/findings/0/seed"));
  }

  @Test
  void countsTheFirstJvmInTheTimeLimitAndTheCpuTime() throws IOException {
    // With a Tiered option, the launcher starts no second JVM.
    new Launcher(directory, Map.of("JAVA_OPTS", ONE_JVM + " -Dcrashpoint.restartCpuSeconds=-1"))
        .runCommand("check", "--fail-fast", "--output=output", "--time-limit=60m")
        .assertStatus(ExitStatus.RESTART);
    Path usageFile = directory.resolve("output/restart-usage.txt");
    Files.writeString(usageFile, "3599\n5000\n4000\n" + Files.readAllLines(usageFile).get(3));

    JsonNode summary = runCheck(ONE_JVM + " -Dcrashpoint.restarted=true", 1, "--time-limit=60m");

    assertThat(summary.get("elapsed_seconds").asDouble()).isGreaterThanOrEqualTo(3_600);
    assertThat(summary.get("cpu_seconds").asDouble()).isGreaterThan(5_000);
    assertThat(summary.get("search_cpu_seconds").asDouble()).isBetween(4_000.0, 5_000.0);
  }

  @Test
  void theSecondJvmKeepsADownloadedBaselineInItsOutputDirectory() throws IOException {
    Launcher launcher =
        new Launcher(directory, Map.of("JAVA_OPTS", "-Dcrashpoint.restartCpuSeconds=-1"));
    Path config = launcher.writeFile("crash.yaml", BaselineChainIT.LOG_CRASH);
    new Launcher(directory)
        .runCommand(
            "check",
            config,
            "--output=output",
            "--library",
            Launcher.buildMutant("ack-before-log-sync"))
        .assertStatus(1);
    Files.delete(directory.resolve("output/crashpoint.lock"));
    Files.deleteIfExists(directory.resolve("output/crashpoint.manifest"));

    assertThat(
            launcher
                .runCommand("check", config, "--fail-fast", "--output=output", "--baseline=output")
                .assertStatus(0)
                .output())
        .endsWith("1 fixed\n");
  }

  /** Returns the summary of a check with --fail-fast. */
  private JsonNode runCheck(String jvmOptions, int expectedJvmCount, String option)
      throws IOException {
    Launcher launcher =
        new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx1g -showversion " + jvmOptions));
    String errors = launcher.runCommand("check", "--fail-fast", "--output=output", option).errors();
    assertThat(errors.lines().filter(line -> line.contains("Runtime Environment")))
        .as(errors)
        .hasSize(expectedJvmCount);
    return launcher.readSummary("output");
  }
}
