package io.crashpoint.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AtomicFilesTest {
  @TempDir private Path directory;

  /** Prints a line once its draft exists, and never completes it. */
  static final class BlockedWriter {
    private BlockedWriter() {}

    public static void main(String[] arguments) throws Exception {
      AtomicFiles.replaceLargeFile(
          Path.of(arguments[0]),
          draft -> {
            System.out.println("draft " + draft);
            Thread.sleep(Long.MAX_VALUE);
          });
    }
  }

  @Test
  void sigtermDeletesDraft() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                BlockedWriter.class.getName(),
                directory.resolve("ledger.zip").toString())
            .start();
    try {
      assertThat(process.inputReader().lines().anyMatch(line -> line.startsWith("draft ")))
          .isTrue();
    } finally {
      process.destroy();
    }
    process.waitFor();

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void deletesOnlyAbandonedDraftsOfItsFile() throws Exception {
    for (String name : List.of("ledger.zip.1.tmp", "ledger.zip.old.tmp", "other.zip.1.tmp")) {
      Files.setLastModifiedTime(Files.createFile(directory.resolve(name)), FileTime.fromMillis(0));
    }
    Files.createFile(directory.resolve("ledger.zip.2.tmp"));

    AtomicFiles.replaceLargeFile(directory.resolve("ledger.zip"), draft -> {});

    assertThat(directory.toFile().list())
        .containsExactlyInAnyOrder(
            "ledger.zip", "ledger.zip.2.tmp", "ledger.zip.old.tmp", "other.zip.1.tmp");
  }
}
