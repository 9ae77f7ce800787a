package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownBugTest {
  @TempDir Path directory;

  private List<KnownBug> readBugs(String text) throws IOException {
    return KnownBug.readFile(Files.writeString(directory.resolve("bugs.yaml"), text));
  }

  @Test
  void readsAFileAsAnEditorSavesIt() throws IOException {
    KnownBug bug =
        readBugs(
                "\ufeffBugs:\r\n\r\n- Owner: storage\r\n  findings: [Double-Vote-1A, 'no-progress: *']\r\n")
            .get(0);

    assertThat(bug.owner()).isEqualTo("storage");
    assertThat(bug.matchesFinding("double-vote-1a", "double-vote")).isTrue();
    assertThat(bug.matchesFinding("no-progress-2b", "no-progress: no leader")).isTrue();
    assertThat(bug.matchesFinding("double-vote-3c", "double-vote")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "bugs: [{owner: a}] | expected the key findings",
        "bugs: [{team: a, findings: x}] | team: unknown key",
        "bugs: [{findings: [no-progress: x]}] | needs quotes",
        "bugs: [{findings: x}, {findings: x}] | 'x' is listed twice",
        "bugs: [{title: t, findings: x}, {title: t, findings: y}] | two entries have the title",
        "version: 2 | reads version 1"
      })
  void refusesAnInvalidFile(String text, String message) {
    assertThatThrownBy(() -> readBugs(text))
        .hasMessageContaining("bugs.yaml:1")
        .hasMessageContaining(message);
  }
}
