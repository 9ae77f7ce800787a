package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The traces and disks that a replay exports. */
class ReplayOutputIT {
  @TempDir private Path directory;

  @Test
  void traceOmitsLengthOfFailedRead() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script =
        launcher.writeFile(
            "script.yaml",
            """
            steps: [{elect: A}, {write: 3}, {catch_up: B}, {crash: B}, {write: 3}]
            addressed_faults:
              - {node: B, incarnation: 2, phase: recovery, role: hard-state, call: read, occurrence: 1, kind: eio}
            """);
    launcher.runCommand("replay", script, "--trace-output", "trace").assertStatus(0);
    assertThat(Files.readAllLines(directory.resolve("trace/B.ndjson")))
        .filteredOn(line -> line.contains("\"READ\""))
        .singleElement()
        .asString()
        .contains("\"length\":0");
  }

  @Test
  void exportSaysThatNativeStoreHasNoFiles() {
    Path finding =
        Launcher.ROOT.resolve("examples/findings/microraft-m2-first-start-cannot-restart.yaml");
    assertThat(
            new Launcher(directory)
                .runCommand("replay", finding, "--disk-output", "disks")
                .assertStatus(1)
                .errors())
        .contains("the library cannot open it");
  }

  @Test
  void exportSaysThatEmulatedRocksDbHasAnotherFormat() {
    Path finding =
        Launcher.ROOT.resolve("examples/findings/sofajraft-s1-truncated-voter-change-returns.yaml");

    assertThat(
            new Launcher(directory)
                .runCommand("replay", finding, "--disk-output", "disks")
                .errors())
        .contains("the files of the emulated RocksDB have another format");
  }
}
