package io.crashpoint.campaign.finding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.report.SummaryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FindingFileTest {
  @TempDir Path directory;

  @Test
  void readsEveryFileButDocumentationAndHiddenOnes() throws IOException {
    writeFinding("a.yaml", "first");
    writeFinding("nested/b.ymal", "second");
    writeFile("README", "text");
    writeFile("notes.md", "text");
    writeFile(".git/config", "text");
    assertThat(FindingFile.readSaved(directory))
        .map(FindingFile::id)
        .containsExactly("first", "second");
  }

  @Test
  void rejectsADirectoryWithoutFindings() {
    assertThatThrownBy(() -> FindingFile.readSaved(directory))
        .hasMessageContaining("holds no finding file");
  }

  @Test
  void rejectsAScenarioWithoutAnId() throws IOException {
    writeFile("a.yaml", "steps: [elect]");
    assertThatThrownBy(() -> FindingFile.readSaved(directory))
        .hasMessageContaining("a.yaml: expected a finding file");
  }

  @Test
  void readsOnlyTheFindingsThatTheBaselineLists() throws IOException {
    writeFinding("findings/listed.yaml", "listed");
    writeFinding("findings/stale.yaml", "stale");
    writeSummary(SummaryWriter.FORMAT_VERSION);
    assertThat(FindingFile.readBaseline(directory, "raft"))
        .map(FindingFile::id)
        .containsExactly("listed");
  }

  @Test
  void acceptsAnotherSpellingOfTheTargetDirectory() throws IOException {
    writeFinding("findings/listed.yaml", "listed");
    writeSummary(SummaryWriter.FORMAT_VERSION);
    assertThat(FindingFile.readBaseline(directory, "./raft/")).hasSize(1);
  }

  @Test
  void rejectsABaselineOfAnotherTargetOrVersion() throws IOException {
    writeSummary(SummaryWriter.FORMAT_VERSION);
    assertThatThrownBy(() -> FindingFile.readBaseline(directory, "kafka"))
        .hasMessageContaining("checked target 'raft', not 'kafka'");
    writeSummary(SummaryWriter.FORMAT_VERSION + 1);
    assertThatThrownBy(() -> FindingFile.readBaseline(directory, "raft"))
        .hasMessageContaining("is not a summary of version");
  }

  private void writeSummary(int version) throws IOException {
    writeFile(
        "summary.json",
        """
        {"version": %d, "target": "raft", "findings": [{"id": "listed"}]}
        """
            .formatted(version));
  }

  private void writeFinding(String name, String id) throws IOException {
    writeFile(name, "finding: {id: " + id + "}\nsteps: [elect]");
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), text);
  }
}
