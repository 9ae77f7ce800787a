package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The example workload on RocksDB, whose native methods are emulated. */
@Tag("long")
class RocksDbWorkloadIT {
  private static final Path EXAMPLE = Launcher.ROOT.resolve("examples/rocksdb-workload");

  @TempDir Path directory;

  @Test
  void findsThatFamiliesAreFlushedSeparately() {
    assertThat(checkWorkload().assertStatus(1).output())
        .contains("violation[wrong-workload-state]", "after open", ", with RocksDB emulated");
  }

  @Test
  void fixedWorkloadPasses() throws IOException {
    checkWorkload(EXAMPLE.resolve("fix.patch")).assertStatus(0);

    assertThat(new Launcher(directory).readSummary("out").at("/situations/install").asLong())
        .isPositive();
  }

  @Test
  void unsupportedOptionIsAnErrorThatNamesIt() throws IOException {
    String patch =
        Files.readString(EXAMPLE.resolve("fix.patch"))
            .replace("setAtomicFlush", "setUnorderedWrite");

    assertThat(
            checkWorkload(Files.writeString(directory.resolve("option.patch"), patch))
                .assertStatus(3)
                .output())
        .contains("does not support the option Options.setUnorderedWrite")
        .doesNotContain("violation[");
  }

  private Launcher.Result checkWorkload(Path... patches) {
    Launcher launcher = new Launcher(directory);
    List<String> command =
        Stream.concat(Stream.of(EXAMPLE.resolve("build"), "raft", "rocks"), Stream.of(patches))
            .map(Object::toString)
            .toList();
    launcher.runProcess(command).assertStatus(0);
    return launcher.runCommand(
        "check",
        "--target",
        "./rocks",
        "--runs",
        60,
        "--fail-fast",
        "--threads",
        2,
        "--output",
        "out");
  }
}
