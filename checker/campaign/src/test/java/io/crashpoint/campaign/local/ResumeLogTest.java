package io.crashpoint.campaign.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.task.CampaignTaskExecutor;
import io.crashpoint.campaign.task.TaskOutput;
import io.crashpoint.explorer.FeatureCounts;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.SearchSummary;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumeLogTest {
  @TempDir Path directory;

  private static CampaignTaskExecutor.Execution createTask(String line, SearchSummary.End end) {
    SearchSummary summary =
        new SearchSummary(
            0, 0, end, new CampaignTotals(), new FeatureCounts(), List.of(), List.of(), List.of());
    return new CampaignTaskExecutor.Execution(new TaskOutput.Searched(summary), List.of(line));
  }

  /** Returns the stored lines, and then appends a completed task for each of {@code lines}. */
  private List<String> resumeLog(String key, String... lines) throws IOException {
    List<String> stored = new ArrayList<>();
    try (ResumeLog log = new ResumeLog(directory, key)) {
      for (var task = log.readNext(); task != null; task = log.readNext()) {
        stored.addAll(task.runLines());
      }
      for (String line : lines) {
        log.appendTask(
            createTask(
                line,
                line.equals("stopped") ? SearchSummary.End.STOPPED : SearchSummary.End.COMPLETED));
      }
    }
    return stored;
  }

  @Test
  void aTornTailLosesOnlyItsOwnTask() throws IOException {
    resumeLog("key", "first", "second");
    try (RandomAccessFile file = new RandomAccessFile(directory.toFile().listFiles()[0], "rw")) {
      file.setLength(file.length() - 3);
    }

    assertThat(resumeLog("key", "third")).containsExactly("first");
    assertThat(resumeLog("key")).containsExactly("first", "third");
    assertThat(resumeLog("another key")).isEmpty();
  }

  @Test
  void storesNothingFromATaskThatWasCutShort() throws IOException {
    resumeLog("key", "first", "stopped", "third");

    assertThat(resumeLog("key")).containsExactly("first");
  }
}
