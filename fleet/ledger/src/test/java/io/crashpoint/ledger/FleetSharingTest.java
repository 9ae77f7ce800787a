package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.TeamToken;
import io.crashpoint.ledger.message.TeamUsage;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import io.crashpoint.task.history.FindingFacts;
import io.crashpoint.task.history.NightFindings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** How priorities, merge checks and teams divide the threads, and what each team is charged. */
final class FleetSharingTest extends LedgerFixture {
  private final TestWorker worker = new TestWorker();

  @Test
  void servesChecksInOrderOfArrivalAtTheirWidthAndKeepsMinimumOfNight() throws Exception {
    String night = submitCampaign(startSeries());
    List<String> checks = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      checks.add(submitCampaign("check" + index, 1, null, planRuns(15_000, 0)));
      // Arrival is ordered by the millisecond.
      Thread.sleep(2);
    }
    assertThat(leaseThreads(100))
        .isEqualTo(Map.of(night, 20L, checks.get(0), 30L, checks.get(1), 30L, checks.get(2), 20L));
  }

  @Test
  void doublesWidthOfCheckThatOutlastsTwoColdStarts() {
    submitCampaign(startSeries());
    String check = submitCampaign("check", 1, null, planRuns(200, 0));
    assertThat(leaseThreads(100)).containsEntry(check, 16L);
    advanceTime(26, worker);
    assertThat(worker.exchangeTasks(0).stoppedTasks()).isNotEmpty();
    assertThat(leaseThreads(100)).containsEntry(check, 16L);
  }

  @Test
  void letsNoSlowCheckBlockLaterCheck() {
    String slow = submitCampaign("slow", 1, null, planRuns(20_000, 0));
    assertThat(leaseThreads(100)).isEqualTo(Map.of(slow, 100L));
    advanceTime(125, worker);
    String later = submitCampaign("later", 1, null, planRuns(200, 0));
    assertThat(leaseThreads(16)).isEqualTo(Map.of(later, 16L));
  }

  @Test
  void exceedsWidthAndTeamShareOnIdleThreads() {
    String check = submitForTeam(createTeam(5), "check", 1, planRuns(200, 0));
    assertThat(leaseThreads(100)).isEqualTo(Map.of(check, 100L));
  }

  @Test
  void starvesNoLowerPriority() {
    String background = submitCampaign("background", -1, null, startSeries());
    String night = submitCampaign(startSeries());
    String check = submitCampaign("check", 1, null, planRuns(50_000, 0));
    String urgent = submitCampaign("urgent", 99, null, startSeries());
    assertThat(leaseThreads(100))
        .isEqualTo(Map.of(background, 10L, night, 20L, check, 10L, urgent, 60L));
  }

  @Test
  void givesOnlyThreadToLowerPriorityWithinTwoMinutes() {
    submitCampaign("urgent", 99, null, startSeries());
    submitCampaign("check", 1, null, planRuns(200, 0));
    Lease lease = worker.leaseTask();
    assertThat(worker.exchangeTasks(0).stoppedTasks()).isEmpty();
    advanceTime(120, worker);
    assertThat(worker.exchangeTasks(0).stoppedTasks()).containsExactly(lease.getKey());
  }

  @Test
  void letsNoCheckWithTimeLimitBlockLaterCheck() {
    String first = submitCampaign("first", 1, null, startSeries());
    String second = submitCampaign("second", 1, null, planRuns(50_000, 0));
    assertThat(leaseThreads(100)).isEqualTo(Map.of(first, 50L, second, 50L));
  }

  @Test
  void limitsAllCampaignsOfTeamToItsShare() {
    String team = createTeam(10);
    String first = submitForTeam(team, "first", 1, startSeries());
    String second = submitForTeam(team, "second", 1, startSeries());
    String night = submitCampaign(startSeries());
    assertThat(leaseThreads(100)).isEqualTo(Map.of(first, 5L, second, 5L, night, 90L));
  }

  @Test
  void keepsWorkerOnCampaignThatItHasOpen() {
    String night = submitCampaign(startSeries());
    worker.exchangeTasks(1);
    submitCampaign("check", 1, null, planRuns(50_000, 0));
    TestWorker cold = new TestWorker();
    assertThat(
            scheduler
                .runCycle(
                    List.of(worker.createRequest(1, false), cold.createRequest(8, false)),
                    List.of())
                .responses()
                .get(0)
                .leases())
        .extracting(Lease::campaignId)
        .containsExactly(night);
  }

  @Test
  void refusesPriorityAboveThatOfTeam() {
    String team = createTeam(10);
    assertThatThrownBy(() -> submitForTeam(team, "key", 2, startSeries()))
        .hasMessageContaining("--priority 2 exceeds 1");
    ledger.teams().changeLimits(new TeamTable.Limits(team, null, 2));
    assertThat(getStatus(submitForTeam(team, "key", 2, startSeries())).labels())
        .containsEntry("team", team);
  }

  @Test
  void attachesOnlyToCampaignOfSameTeam() {
    String team = createTeam(10);
    String id = submitForTeam(team, "key", 0, startSeries());
    assertThat(submitForTeam(team, "key", 0, startSeries())).isEqualTo(id);
    assertThat(submitForTeam(createTeam(10), "key", 0, startSeries())).isNotEqualTo(id);
  }

  @Test
  void attachesAfterHighestPriorityWasLowered() {
    String team = createTeam(10);
    ledger.teams().changeLimits(new TeamTable.Limits(team, null, 2));
    String id = submitForTeam(team, "key", 2, startSeries());
    ledger.teams().changeLimits(new TeamTable.Limits(team, null, 1));
    assertThat(submitForTeam(team, "key", 2, startSeries())).isEqualTo(id);
  }

  @Test
  void keepsHistoriesOfTeamsApart() {
    List<String> teams = List.of(createTeam(10), createTeam(10));
    for (String team : teams) {
      submitForTeam(team, "key", 0, listTasks(1));
      worker.completeTasks(createResult(worker.leaseTask(), 0));
      FindingFacts facts = new FindingFacts(team, "", "", "data-loss", List.of(), null, "", "");
      NightFindings night =
          new NightFindings(
              "", "build", 1, List.of(new NightFindings.Occurrence(facts, team, 1)), List.of());
      worker.runMerge(
          createMerge(
              List.of(),
              null,
              new CampaignOutcome("fail", "", List.of(), new TreeMap<>(), Map.of(), night)));
    }
    for (String team : teams) {
      assertThat(ledger.histories().findHistory(team).orElseThrow().findings()).hasSize(1);
    }
  }

  @Test
  void countsUsageOnceAndKeepsItAfterDeletion() throws Exception {
    String team = createTeam(10);
    String id = submitForTeam(team, "key", 1, listTasks(1));
    shiftClock(2);
    Completion completion = createResult(worker.leaseTask(), 0).withCpuMillis(1_500);
    worker.completeTasks(completion);
    worker.completeTasks(completion);
    worker.runMerge(planRuns(1, 2));
    ledger.campaigns().deleteCampaign(id);
    TeamUsage usage =
        ledger.teams().listUsage().stream().filter(own -> own.team().equals(team)).toList().get(0);
    assertThat(usage).isEqualTo(new TeamUsage(team, 1, usage.queueMillis(), 1_500, 2));
    assertThat(usage.queueMillis()).isBetween(2_000L, 2_100L);
  }

  private Map<String, Long> leaseThreads(int threadCount) {
    return worker.exchangeTasks(threadCount).leases().stream()
        .collect(Collectors.groupingBy(Lease::campaignId, Collectors.counting()));
  }

  private String createTeam(int sharePercent) {
    String name = UUID.randomUUID().toString();
    ledger.teams().createToken(new TeamToken.Request(name.replace("-", "").repeat(2), name, false));
    return ledger.teams().changeLimits(new TeamTable.Limits(name, sharePercent, null)).name();
  }

  private String submitForTeam(String team, String key, int priority, MergeResult plan) {
    return ledger
        .campaigns()
        .submitCampaign(
            UUID.randomUUID().toString().substring(24),
            checkerId,
            team,
            new Submission(
                key, new byte[0], List.of(), Map.of(), priority, null, 1, Map.of(), plan));
  }

  /** Returns a plan of 200 listed tasks. */
  private static MergeResult planRuns(long runCount, int findingCount) {
    FindingProgress finding = new FindingProgress("id", "safety", "", "", 1, false, false);
    return new MergeResult(
        new byte[0],
        listTasks(200).tasks(),
        null,
        false,
        new CampaignProgress(0, runCount, 0, 0, 0, 0, Collections.nCopies(findingCount, finding)),
        null);
  }
}
