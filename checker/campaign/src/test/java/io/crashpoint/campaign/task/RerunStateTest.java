package io.crashpoint.campaign.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RerunPart;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RerunStateTest {
  private static final CampaignTask.Rerun FIRST_TASK =
      new CampaignTask.Rerun(0, new RerunPart(0, 3));
  private static final TaskOutput FIXED = createOutput(FindingStatus.FIXED);
  private static final TaskOutput ONGOING = createOutput(FindingStatus.ONGOING);

  private static TaskOutput createOutput(FindingStatus status, Verdict... checkVerdicts) {
    EarlierFinding earlier =
        new EarlierFinding("id", "group", "title", "signature", status, "", List.of(), null, false);
    List<Check> checks =
        List.of(checkVerdicts).stream().map(verdict -> new Check("rerun", verdict, "")).toList();
    return new TaskOutput.Reran(new FindingRerun.Result(earlier, List.of(), checks, false));
  }

  @Test
  void aFirstPartThatShowsTheFindingEndsTheRerun() {
    RerunState state = new RerunState();
    assertThat(state.addOutput(FIRST_TASK, ONGOING)).isEmpty();
    assertThat(state.getOutputs()).containsEntry(0, ONGOING);
  }

  @Test
  void theWorstPartDecidesInAnyOrder() {
    List<TaskOutput> ascendingOutputs =
        List.of(
            FIXED,
            createOutput(FindingStatus.NOT_REPRODUCED),
            createOutput(FindingStatus.NOT_REPRODUCED, Verdict.INCONCLUSIVE),
            ONGOING,
            createOutput(FindingStatus.NOT_REPRODUCED, Verdict.ERROR),
            new TaskOutput.Overdue());
    for (int index = 1; index < ascendingOutputs.size(); index++) {
      TaskOutput worse = ascendingOutputs.get(index);
      TaskOutput better = ascendingOutputs.get(index - 1);
      assertThat(mergeParts(worse, better)).isEqualTo(worse);
      assertThat(mergeParts(better, worse)).isEqualTo(worse);
    }
  }

  @Test
  void keepsResultOfOnePartIfAnotherHasNone() {
    for (TaskOutput failure :
        List.of(new TaskOutput.Overdue(), new TaskOutput.Failed("exit", ""))) {
      for (int failedIndex = 0; failedIndex < 2; failedIndex++) {
        RerunState state = new RerunState();
        List<CampaignTask.Rerun> tasks = state.addOutput(FIRST_TASK, FIXED);
        state.addOutput(tasks.get(failedIndex), failure);
        state.addOutput(tasks.get(1 - failedIndex), ONGOING);

        assertThat(state.getOutputs()).containsEntry(0, failure);
        assertThat(state.findResult(0)).contains(((TaskOutput.Reran) ONGOING).result());
      }
    }
  }

  private static TaskOutput mergeParts(TaskOutput third, TaskOutput second) {
    RerunState state = new RerunState();
    List<CampaignTask.Rerun> tasks = state.addOutput(FIRST_TASK, FIXED);
    assertThat(state.addOutput(tasks.get(1), third)).isEmpty();
    assertThat(state.getOutputs()).isEmpty();
    assertThat(state.addOutput(tasks.get(0), second)).isEmpty();
    return state.getOutputs().values().iterator().next();
  }
}
