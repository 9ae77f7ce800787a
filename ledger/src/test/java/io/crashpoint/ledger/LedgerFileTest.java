package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of a SQLite ledger. */
final class LedgerFileTest {
  private static final List<String> FILE_NAMES =
      List.of("ledger.db", "ledger.db-wal", "ledger.db-shm");

  @TempDir private Path directory;

  @Test
  void restrictsExistingFiles() throws IOException {
    try (Ledger first = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      first.campaigns().markReported("none");
      for (String name : FILE_NAMES) {
        Files.setPosixFilePermissions(
            directory.resolve(name), PosixFilePermissions.fromString("rw-r--r--"));
      }
      Ledger.openUrl(Ledger.createSqliteUrl(directory)).close();
      assertFilesArePrivate();
    }
  }

  @Test
  void createsFilesThatOnlyOwnerCanRead() throws IOException {
    try (Ledger ledger = Ledger.openUrl(Ledger.createSqliteUrl(directory))) {
      ledger.campaigns().markReported("none");
      assertFilesArePrivate();
    }
  }

  private void assertFilesArePrivate() throws IOException {
    for (String name : FILE_NAMES) {
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
          .as(name)
          .isEqualTo("rw-------");
    }
  }
}
