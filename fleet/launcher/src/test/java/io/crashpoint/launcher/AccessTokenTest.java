package io.crashpoint.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessTokenTest {
  @TempDir Path directory;

  @Test
  void createsPrivateFileOnce() throws IOException {
    Path file = directory.resolve("token");
    String value = AccessToken.readOrCreateFile(file).getValue();
    assertThat(AccessToken.readOrCreateFile(file).getValue()).isEqualTo(value).hasSize(64);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void matchesOnlyItsOwnHeader() throws IOException {
    AccessToken token =
        AccessToken.readFile(Files.writeString(directory.resolve("token"), "\uFEFFsecret\r\n\r\n"));
    assertThat(token.matchesHeader("bearer secret")).isTrue();
    assertThat(Arrays.asList(null, "", "secret", "Bearer ", "Bearer secre", "Bearer secret2"))
        .noneMatch(token::matchesHeader);
  }

  @Test
  void refusesEmptyFile() throws IOException {
    Path file = Files.writeString(directory.resolve("token"), "\n");
    assertThatThrownBy(() -> AccessToken.readFile(file)).hasMessageContaining(file.toString());
  }
}
