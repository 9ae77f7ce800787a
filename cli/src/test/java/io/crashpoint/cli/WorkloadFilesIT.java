package io.crashpoint.cli;

import static io.crashpoint.cli.ScriptRuns.runScript;
import static io.crashpoint.cli.WorkloadExample.assertPass;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A workload's files neither blame the library, nor help it, nor share its disk model. */
class WorkloadFilesIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Files.write(directory.resolve(\"1.snapshot\"), new byte[1]);",
        "Path file = directory.resolve(\"scratch\"); output = Files.newOutputStream(file); Files.delete(file);"
      })
  void fileOfAWorkloadIsNoLeak(String statements) throws IOException {
    try (Build build = loadBuild(statements)) {
      assertPass(runScript(build, "steps: [{write: 5}, {snapshot: all}]"));
    }
  }

  @Test
  void harnessDoesNotSyncTheDataDirectory() throws IOException {
    try (Build build = loadBuild("");
        Build plainBuild = ScriptRuns.loadBuild("raft")) {
      assertThat(countDirectorySyncs(build)).isEqualTo(countDirectorySyncs(plainBuild));
    }
  }

  @Test
  void crashDamagesNoFileOfAWorkload() throws IOException {
    String statements =
        """
        try (var file = java.nio.channels.FileChannel.open(directory.resolve("values"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
          for (int count = 0; count < 4; count++) { file.write(java.nio.ByteBuffer.wrap("x".repeat(600).getBytes())); file.force(true); }
        }
        """;
    List<String> effects = new ArrayList<>();
    try (Build build = loadBuild(statements)) {
      runWithListener(
          build,
          new RunListener() {
            @Override
            public void onFault(InjectedFault fault) {
              for (Loss loss : fault.disk().listLosses(DiskModel.CORRUPT)) {
                effects.addAll(fault.disk().describeLoss(DiskModel.CORRUPT, loss));
              }
            }
          });
    }

    assertThat(effects)
        .filteredOn(effect -> effect.contains("damaged"))
        .isNotEmpty()
        .noneMatch(effect -> effect.contains("workload"));
  }

  private Build loadBuild(String statements) throws IOException {
    String members =
        "static OutputStream output; void runStartup(Path directory) throws IOException {"
            + statements
            + "}";
    return ScriptRuns.loadBuild(StartupWorkload.buildTarget(directory, "raft", members).toString());
  }

  private static int countDirectorySyncs(Build build) {
    List<CrashPoint> points = new ArrayList<>();
    runWithListener(
        build,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (point.call().kind() == CallKind.SYNC_DIRECTORY
                && point.call().path().equals(".")
                && point.address().phase() == Phase.RECOVERY) {
              points.add(point);
            }
          }
        });
    return points.size();
  }

  private static void runWithListener(Build build, RunListener listener) {
    String script = "{disk: {model: linux}, steps: [{write: 5}, {crash: B}]}";
    Scenario scenario = build.createScenario(ConfigReader.parse("script.yaml", script));
    assertPass(Simulation.runScenario(build.target(), scenario, listener));
  }
}
