package io.crashpoint.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryQuarantineTest {
  @TempDir Path directory;
  private Path hardStateFile;
  private DirectoryQuarantine quarantine;

  @BeforeEach
  void createDirectoryWithoutId() throws IOException {
    Path nodeDirectory = Files.createDirectory(directory.resolve("A"));
    hardStateFile = Files.createFile(nodeDirectory.resolve("hard-state"));
    quarantine = new DirectoryQuarantine(nodeDirectory);
  }

  @Test
  void keepsDirectoryAtUpgradeAndTrustedRestore() throws IOException {
    quarantine.quarantineUnidentifiedBackup(false, false);
    quarantine.quarantineUnidentifiedBackup(false, true);
    quarantine.markIdentified();
    assertThatThrownBy(() -> quarantine.quarantineUnidentifiedBackup(false, true))
        .hasMessageContaining("Add --restored");
    quarantine.quarantineUnidentifiedBackup(true, true);

    assertThat(hardStateFile).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster-id", "acknowledged-index"})
  void keepsBackupOfCurrentRelease(String fileName) throws IOException {
    Files.createFile(hardStateFile.resolveSibling(fileName));
    quarantine.markIdentified();

    quarantine.quarantineUnidentifiedBackup(true, false);

    assertThat(hardStateFile).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renamesBackupAndThenRefusesToTrustItsReplacement(boolean announced) throws IOException {
    if (!announced) {
      quarantine.markIdentified();
    }

    quarantine.quarantineUnidentifiedBackup(announced, false);

    assertThat(hardStateFile).doesNotExist();
    assertThat(directory).isDirectoryRecursivelyContaining("glob:**/A.quarantine-*/hard-state");
    assertThatThrownBy(() -> quarantine.quarantineUnidentifiedBackup(true, true))
        .hasMessageContaining("A.quarantine-");
  }
}
