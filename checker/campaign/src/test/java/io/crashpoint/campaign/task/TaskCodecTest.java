package io.crashpoint.campaign.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.PlannedRun;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.explorer.plan.TaskPlanner;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaskCodecTest {
  @Test
  void keepsTheStoredFieldNamesOfDeferredViolations() throws IOException {
    Map<String, Object> storedFields =
        Map.of(
            "seedsByHash",
            Map.of("1", "first-seed", "2", "second-seed"),
            "reportedHashes",
            List.of(1));
    TaskCodec codec = new TaskCodec();
    byte[] bytes = codec.encodeValue(Map.of("deferredViolations", storedFields));

    CampaignTotals totals = codec.decodeValue(bytes, CampaignTotals.class);

    Map<?, ?> encodedTotals = codec.decodeValue(codec.encodeValue(totals), Map.class);
    assertThat(encodedTotals.get("deferredViolations")).isEqualTo(storedFields);
  }

  @Test
  void storedPlanStartsTheSecondPassOfASweep() throws IOException {
    CampaignConfig config =
        ConfigReader.parse("test", "{sweep: {nodes: B}, runs: 100, steps: [{write: 1}]}");
    SearchPlan plan = new SearchPlan();
    SearchTask listingTask = plan.startSearch(config).get(0);
    Schedule schedule = listingTask.givenRuns().get(0).schedule();
    PlannedRun selected = new PlannedRun(schedule, CorpusCandidate.SINGLE_CRASH.classHash());
    PlannedRun audit = new PlannedRun(schedule, CorpusCandidate.FULL_AUDIT.classHash());
    List<SearchTask> firstPass =
        plan.addSummary(config, createSummary(config, listingTask, List.of(selected, audit)))
            .tasks();
    assertThat(firstPass).flatMap(SearchTask::givenRuns).containsExactly(selected);
    TaskCodec codec = new TaskCodec();

    SearchPlan stored = codec.decodeValue(codec.encodeValue(plan), SearchPlan.class);

    assertThat(
            stored.addSummary(config, createSummary(config, firstPass.get(0), List.of())).tasks())
        .flatMap(SearchTask::givenRuns)
        .containsExactly(audit);
    assertThat(stored.isFinished()).isFalse();
  }

  private static SearchSummary createSummary(
      CampaignConfig config, SearchTask task, List<PlannedRun> followUps) {
    SearchSummary empty = new TaskPlanner(config, task).createSummary(SearchSummary.End.COMPLETED);
    return new SearchSummary(
        empty.taskIndex(),
        empty.firstRunId(),
        empty.end(),
        empty.totals(),
        empty.features(),
        List.of(),
        List.of(),
        followUps);
  }
}
