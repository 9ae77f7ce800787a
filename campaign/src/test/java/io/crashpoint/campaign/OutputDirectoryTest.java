package io.crashpoint.campaign;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.assertThat;
import org.junit.jupiter.api.io.TempDir;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.SummaryWriter;
import io.crashpoint.report.html.HtmlReport;
import io.crashpoint.report.xml.JUnitWriter;
import io.crashpoint.scenario.config.ConfigException;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    assertThat(List.of(input, earlier, other)).filteredOn(Files::exists).containsExactly(input, other);
    assertThat(directory.resolve("previous/findings/double-vote-000002.yaml")).exists();
  }
}
