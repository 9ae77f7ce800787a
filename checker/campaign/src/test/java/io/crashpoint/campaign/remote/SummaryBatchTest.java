package io.crashpoint.campaign.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.task.TaskCodec;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.task.ArtifactStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The summaries that wait for a slow task. */
class SummaryBatchTest {
  private static final CampaignConfig CONFIG = ConfigReader.parse("test", "runs: 100000000");
  private static final int SLOW_TASK_INDEX = 5_000;
  private static final int LAST_TASK_INDEX = 3 * SLOW_TASK_INDEX;

  /** Too few tasks have an error for the search to stop. */
  private static final int TASKS_PER_ERROR = 1_001;

  @TempDir Path directory;

  private record DirectoryArtifacts(Path directory) implements ArtifactStore {
    @Override
    public byte[] readArtifact(String hash) throws IOException {
      return Files.readAllBytes(locateArtifact(hash));
    }

    @Override
    public String writeArtifact(byte[] content) throws IOException {
      String hash = UUID.nameUUIDFromBytes(content).toString();
      Files.write(locateArtifact(hash), content);
      return hash;
    }

    @Override
    public Path locateArtifact(String hash) {
      return directory.resolve(hash);
    }
  }

  /** Returns a summary of about 4 KB, like those of a night. Errors show the order of merging. */
  private static SearchSummary createSummary(SearchTask task) {
    SearchSummary error = SearchSummary.createError(task, task.index(), "seed", "error");
    Random random = new Random(task.index());
    String padding = new String(random.ints(4_500, '!', '~').toArray(), 0, 4_500);
    return new SearchSummary(
        task.index(),
        task.firstRunId(),
        SearchSummary.End.COMPLETED,
        task.index() % TASKS_PER_ERROR == 0 ? error.totals() : new CampaignTotals(),
        error.features(),
        List.of(new SearchSummary.Discovery(padding, new long[0])),
        List.of(),
        List.of());
  }

  /** Adds every summary up to {@link #LAST_TASK_INDEX} but the slow task's, which it returns. */
  private static SearchSummary addOtherSummaries(SearchPlan plan) {
    List<SearchTask> tasks = new ArrayList<>(plan.startSearch(CONFIG));
    for (int index = 0; index < SLOW_TASK_INDEX; index++) {
      tasks.addAll(plan.addSummary(CONFIG, createSummary(tasks.get(index))).tasks());
    }
    List<SearchTask> laterTasks = tasks.subList(SLOW_TASK_INDEX + 1, LAST_TASK_INDEX + 1);
    Collections.shuffle(laterTasks, new Random(1));
    laterTasks.forEach(task -> plan.addSummary(CONFIG, createSummary(task)));
    return createSummary(tasks.get(SLOW_TASK_INDEX));
  }

  private static void assertErrorsAreInTaskOrder(SearchPlan plan) {
    assertThat(plan.getTotals().getUndecidedExamples())
        .extracting(CampaignTotals.UndecidedRun::runId)
        .hasSize(1 + LAST_TASK_INDEX / TASKS_PER_ERROR)
        .isSorted();
  }

  @Test
  void storesWaitingSummariesOutsideStateAndMergesThemInOrder() throws IOException {
    TaskCodec codec = new SnapshotArtifacts(new DirectoryArtifacts(directory)).createCodec();
    SearchPlan plan = new SearchPlan();
    SearchSummary slowSummary = addOtherSummaries(plan);
    byte[] state = codec.encodeValue(plan);
    assertThat(state.length).isLessThan(4 << 20);

    SearchPlan continued = codec.decodeValue(state, SearchPlan.class);
    List<SearchTask> tasks = continued.addSummary(CONFIG, slowSummary).tasks();
    // The plan keeps 16,384 tasks open after the last merged one.
    assertThat(tasks.get(tasks.size() - 1).index()).isEqualTo(LAST_TASK_INDEX + 16_384);
    assertErrorsAreInTaskOrder(continued);

    SearchPlan stopped = codec.decodeValue(state, SearchPlan.class);
    stopped.finishSearch(CONFIG);
    assertErrorsAreInTaskOrder(stopped);
  }
}
