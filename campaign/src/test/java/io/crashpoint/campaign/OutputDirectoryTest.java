package io.crashpoint.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputDirectoryTest {
  @TempDir Path directory;

  @Test
  void keepsTheFinishedCampaignThroughInterruptedOnes() throws IOException {
    new OutputDirectory(directory, null).close();
    Files.writeString(directory.resolve("runs.ndjson"), "finished runs");
    Files.writeString(directory.resolve("summary.json"), "finished summary");
    assertThat(OutputDirectory.locateBaseline(directory, directory)).isEqualTo(directory);

    new OutputDirectory(directory, null).close();
    new OutputDirectory(directory, null).close();

    Path baseline = OutputDirectory.locateBaseline(directory, directory);
    assertThat(directory.resolve("summary.json")).doesNotExist();
    assertThat(baseline.resolve("summary.json")).hasContent("finished summary");
    assertThat(baseline.resolve("runs.ndjson")).hasContent("finished runs");
  }

  @Test
  void movesEarlierFindingsButNotTheInputOrOtherFiles() throws IOException {
    new OutputDirectory(directory, null).close();
    Path findings = OutputDirectory.locateFindings(directory);
    Path input = Files.createFile(findings.resolve("double-vote-000001.yaml"));
    Path earlier = Files.createFile(findings.resolve("double-vote-000002.yaml"));
    Path other = Files.createFile(findings.resolve("notes.yaml"));

    new OutputDirectory(directory, input).close();

    assertThat(List.of(input, earlier, other))
        .filteredOn(Files::exists)
        .containsExactly(input, other);
    assertThat(directory.resolve("previous/findings/double-vote-000002.yaml")).exists();
  }
}
