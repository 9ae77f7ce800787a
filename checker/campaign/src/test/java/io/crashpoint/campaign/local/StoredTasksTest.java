package io.crashpoint.campaign.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.task.CampaignTaskExecutor;
import io.crashpoint.campaign.task.TaskOutput;
import io.crashpoint.explorer.FeatureCounts;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredTasksTest {
  private static final CampaignConfig CONFIG = ConfigReader.parse("test", "runs: 100");

  @TempDir Path directory;

  /** The task has one run with an error, unless {@code errorSeed} is empty. */
  private static CampaignTaskExecutor.Execution createExecution(int taskIndex, String errorSeed) {
    SearchTask task = new SearchPlan().startSearch(CONFIG).get(taskIndex);
    CampaignTotals totals =
        errorSeed.isEmpty()
            ? new CampaignTotals()
            : SearchSummary.createError(task, task.firstRunId(), errorSeed, "an error").totals();
    SearchSummary summary =
        new SearchSummary(
            taskIndex,
            0,
            SearchSummary.End.COMPLETED,
            totals,
            new FeatureCounts(),
            List.of(),
            List.of(),
            List.of());
    return new CampaignTaskExecutor.Execution(new TaskOutput.Searched(summary), List.of());
  }

  private StoredTasks storeAndRestore(CampaignTaskExecutor.Execution... executions)
      throws IOException {
    try (ResumeLog log = new ResumeLog(directory, "key")) {
      for (var execution : executions) {
        log.appendTask(execution);
      }
    }
    StoredTasks tasks = new StoredTasks();
    try (ResumeLog log = new ResumeLog(directory, "key")) {
      for (var execution = log.readNext(); execution != null; execution = log.readNext()) {
        tasks.addExecution(execution);
      }
    }
    return tasks;
  }

  @Test
  void anErrorCostsOnlyItsOwnTask() throws IOException {
    StoredTasks tasks =
        storeAndRestore(
            createExecution(0, "seed"), createExecution(1, ""), createExecution(0, "seed"));

    assertThat(tasks.removeExecution(0)).isNull();
    assertThat(tasks.removeExecution(1)).isNotNull();
  }

  @Test
  void aRepetitionWithAnotherResultDiscardsTheTasksThatMayDependOnIt() throws IOException {
    StoredTasks tasks =
        storeAndRestore(createExecution(0, "seed"), createExecution(1, ""), createExecution(0, ""));

    assertThat(tasks.removeExecution(0)).isNotNull();
    assertThat(tasks.removeExecution(1)).isNull();
  }
}
