package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class ReplacedDiskSweepIT {
  @TempDir Path directory;

  /** The delays replace the disk before the first recovery, and before the second. */
  @ParameterizedTest
  @ValueSource(strings = {"15ms", "38ms"})
  void judgesSecondCrashesByTheirOwnDisks(String delay) throws IOException {
    Files.writeString(
        directory.resolve("sweep.yaml"),
        """
        sweep: {nodes: B, phase: leader, recovery: true}
        disk: {model: torn}
        steps: [{elect: A}, {write: 3}, {wait: 1s}, {transfer: B}, {wait: %s}, {lose_disk: B}]
        """
            .formatted(delay));
    Path mutant = Launcher.buildMutant("invented-bugs/torn-tail-repair-not-atomic");
    Launcher launcher = new Launcher(directory);

    launcher.runCommand("check", "sweep.yaml").assertStatus(0);
    assertThat(
            launcher
                .runCommand("check", "sweep.yaml", "--library", mutant)
                .assertStatus(3)
                .output())
        .contains("node B alone does not recover correctly");
  }

  /** The example workload has a bug at these crash points, which a longer wait shows. */
  @Test
  void workloadStateOfAReplacedDiskIsNoPass() throws IOException {
    Files.writeString(
        directory.resolve("sweep.yaml"),
        """
        seed: 1
        sweep: {nodes: B, phase: leader}
        steps: [{elect: B}, {write: 7}, {wait: 2s}, {burst: {nodes: B}}, {wait: 15ms}, {lose_disk: B}]
        """);
    Launcher launcher = new Launcher(directory);
    launcher
        .runProcess(
            List.of(Launcher.ROOT.resolve("examples/workload/build").toString(), "raft", "bank"))
        .assertStatus(0);

    assertThat(
            launcher
                .runCommand("check", "sweep.yaml", "--target", "./bank")
                .assertStatus(3)
                .output())
        .contains("node B alone cannot check its workload state");
  }

  /** The limit fails the start after the first crash, or after the second. */
  @ParameterizedTest
  @CsvSource({
    "15ms, false, torn-tail-treated-as-fatal",
    "38ms, true, invented-bugs/torn-tail-repair-not-atomic"
  })
  void exemptStartFailureDoesNotJudgeTheDisk(String delay, boolean recovery, String mutant)
      throws IOException {
    Files.writeString(
        directory.resolve("sweep.yaml"),
        """
        sweep: {nodes: B, phase: leader, recovery: %s}
        disk: {model: torn}
        steps: [{elect: A}, {write: 3}, {wait: 1s}, {transfer: B}, {wait: %s},
          {limit_descriptors: {nodes: B, duration: 50ms}}, {wait: 40ms}, {lose_disk: B}]
        """
            .formatted(recovery, delay));
    Launcher launcher = new Launcher(directory);

    launcher.runCommand("check", "sweep.yaml").assertStatus(0);
    assertThat(
            launcher
                .runCommand("check", "sweep.yaml", "--library", Launcher.buildMutant(mutant))
                .assertStatus(3)
                .output())
        .contains("node B alone does not recover correctly");
  }

  @Test
  void refusalOfADamagedDiskIsExempt() throws IOException {
    Files.writeString(
        directory.resolve("sweep.yaml"),
        """
        seed: 1
        sweep: {nodes: B, phase: leader, recovery: true}
        disk: {model: corrupt}
        steps: [{elect: A}, {write: 3}, {wait: 1s}, {transfer: B}, {wait: 38ms}, {lose_disk: B}]
        """);

    new Launcher(directory).runCommand("check", "sweep.yaml").assertStatus(0);
  }
}
