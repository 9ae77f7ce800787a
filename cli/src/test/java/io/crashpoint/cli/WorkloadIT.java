package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example workload, whose state lives on disk, with and without its planted bug. */
class WorkloadIT {
  private static final Path EXAMPLE = Launcher.ROOT.resolve("examples/workload");

  @TempDir Path directory;

  @Test
  void plantedBugIsFoundAndReplays() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path target = buildTarget();

    String output =
        launcher
            .runCommand(
                "check", "--target", target, "--fail-fast", "--threads", 2, "--output", "out")
            .assertStatus(1)
            .output();

    assertThat(output).contains("violation[wrong-workload-state]", "after open", "Accounts.java");
    String id = launcher.readSummary("out").at("/findings/0/id").asText();
    launcher
        .runCommand("replay", "out/findings/" + id + ".yaml", "--target", target)
        .assertStatus(1);
  }

  @Test
  void fixedWorkloadPasses() throws Exception {
    Launcher launcher = new Launcher(directory);
    Path target = buildTarget(EXAMPLE.resolve("fix.patch").toString());

    launcher
        .runCommand("check", "--target", target, "--runs", 60, "--threads", 2, "--output", "out")
        .assertStatus(0);

    assertThat(launcher.readSummary("out").at("/situations/install").asLong()).isPositive();
  }

  private Path buildTarget(String... patches) throws IOException, InterruptedException {
    Path target = directory.resolve("target");
    List<String> command =
        new ArrayList<>(List.of(EXAMPLE.resolve("build").toString(), "raft", target.toString()));
    command.addAll(List.of(patches));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).as(new String(output, StandardCharsets.UTF_8)).isZero();
    return target;
  }
}
