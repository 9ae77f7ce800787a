package io.crashpoint.explorer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
import io.crashpoint.triage.finding.TraitCounts;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TraitAvoidanceTest {
  private static final int RUN_COUNT = 2_000;
  private static final int TRAIT_COUNT = 100;

  private final SearchState state = new SearchState();
  private final TraitAvoidance avoidance =
      new TraitAvoidance(
          state,
          TraitAvoidanceTest::drawTraits,
          profileIndex ->
              LongStream.range(0, TraitAvoidance.SAMPLE_COUNT)
                  .mapToObj(seed -> createSchedule(-1 - seed)));
  private int steeredCount;

  private static Schedule createSchedule(long index) {
    return Schedule.createFresh(0, new Random(index).nextLong() >>> 15);
  }

  /** A schedule has trait N with a probability of N percent. */
  private static TraitCounts drawTraits(Schedule schedule) {
    Random random = new Random(schedule.seed());
    return TraitCounts.countRun(
        IntStream.range(0, TRAIT_COUNT)
            .filter(percent -> random.nextInt(100) < percent)
            .mapToObj(String::valueOf)
            .toList());
  }

  /** Returns the share of runs that end at the finding. */
  private double runCampaign(Predicate<Schedule> isViolating) {
    RunFinding finding =
        new RunFinding("id", "signature", "symptom", null, "seed", 0, 1, List.of());
    for (int runId = 0; runId < RUN_COUNT; runId++) {
      Schedule schedule = avoidance.steerSchedule(createSchedule(runId));
      steeredCount += schedule.equals(createSchedule(runId)) ? 0 : 1;
      state.countRun();
      if (isViolating.test(schedule)) {
        state.addFindingGroup(
            avoidance.addTraits(FindingGroup.create(finding, runId, ""), schedule));
      }
    }
    return (double) state.listFindingGroups().get(0).runCount() / RUN_COUNT;
  }

  @Test
  void findingThatNeedsATraitEndsFewerRunsButStillSome() {
    assertThat(runCampaign(schedule -> drawTraits(schedule).getCount("60") > 0))
        .isBetween(0.1, 0.3);
  }

  @Test
  void searchAvoidsTheLibrarySettingUnderWhichNoNodeStarts() {
    String text =
        """
        runs: 100000
        strategy: random
        library: {segment_bytes: [512, 512, 65536]}
        traffic: {operations: 5}
        faults: {reconfigurations: 0}
        """;
    LoadedTarget target =
        TestTargets.CORRECT.withTarget(
            new ForwardingTarget(TestTargets.CORRECT.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                if (environment.getSettings().library().get("segment_bytes").equals("512")) {
                  throw new IllegalStateException("the segment is too small");
                }
                return super.startNode(environment);
              }
            });
    CampaignConfig config = ConfigReader.parse("test", text);
    SearchTask task = new SearchPlan().startSearch(config).get(0);

    CampaignTotals totals =
        new SearchTaskRunner(config, TestTargets.createExecutor(target, text))
            .runTask(task, new SearchTaskRunner.Host() {})
            .totals();

    assertThat(totals.getCompletedCount()).isEqualTo(100);
    assertThat(totals.getRunCount(Verdict.VIOLATION)).isBetween(10L, 50L);
    assertThat(totals.getSteeredCount()).isBetween(10L, 80L);
  }

  @Test
  void findingThatNeedsNoTraitChangesNoRun() {
    assertThat(runCampaign(schedule -> schedule.seed() % 100 < 60)).isBetween(0.55, 0.65);
    assertThat(steeredCount).isZero();
  }

  @Test
  void traitIsKeptIfMostOfItsRunsPass() {
    runCampaign(schedule -> drawTraits(schedule).getCount("70") > 0 && schedule.seed() % 5 == 0);
    assertThat(steeredCount).isLessThan(RUN_COUNT / 50);
  }
}
