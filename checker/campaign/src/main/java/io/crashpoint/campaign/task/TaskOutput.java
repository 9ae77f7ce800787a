package io.crashpoint.campaign.task;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.ShrunkFinding;
import io.crashpoint.campaign.gate.PairCounts;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SearchTask;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link CampaignTask} returns. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface TaskOutput {
  /** The output of a search, also of the canary's. */
  record Searched(SearchSummary summary) implements TaskOutput {}

  /** The output of a rerun. */
  record Reran(FindingRerun.Result result) implements TaskOutput {}

  /** The output of shrinking. With {@code oldEvidence}, a gate's old build has the finding. */
  record Shrunk(ShrunkFinding finding, @Nullable String oldEvidence) implements TaskOutput {}

  /** The output of a comparison. */
  record Compared(PairCounts counts) implements TaskOutput {}

  /** The finding replayed, in a JVM that took {@code cpuSeconds}. */
  record Confirmed(double cpuSeconds) implements TaskOutput {}

  /** Has a message for each repeated run that differed. */
  record Repeated(List<String> differences) implements TaskOutput {}

  /** A task that was given up to keep the campaign's deadline. */
  record Overdue() implements TaskOutput {
    static final String MESSAGE = "its replays outlasted the time limit";
  }

  /** Any task without a result; {@code step} is "RUN_ID SEED" of the run in progress, or empty. */
  record Failed(String message, String step) implements TaskOutput {
    SearchSummary createSummary(SearchTask task) {
      RunStep run =
          step.isEmpty() ? new RunStep(task.firstRunId(), "") : RunStep.parseDescription(step);
      return SearchSummary.createError(task, run.runId(), run.seed(), message);
    }
  }
}
