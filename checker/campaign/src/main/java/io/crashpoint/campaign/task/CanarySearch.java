package io.crashpoint.campaign.task;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.Canary;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.report.Formats;
import io.crashpoint.triage.finding.FindingGroup;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Searches the canary until its first violation that is neither muted nor one of a gate's old
 * build. One task is open at a time, since an early one usually catches it.
 */
final class CanarySearch {
  /** Above those of triage and below those of searches, which would delay each task in turn. */
  private static final long FIRST_TASK_ID = -1_000_000;

  private final SearchPlan plan = new SearchPlan();
  private final ArrayDeque<SearchTask> waitingTasks = new ArrayDeque<>();
  private @Nullable Check check;

  /** Returns the first task. */
  List<NumberedTask> startSearch(CampaignInputs inputs) {
    waitingTasks.addAll(plan.startSearch(Canary.createConfig(inputs)));
    return takeTask();
  }

  /** Returns the next task, or none if the search has ended. */
  List<NumberedTask> addOutput(CampaignInputs inputs, TaskOutput output) {
    String name = Objects.requireNonNull(inputs.canary()).name();
    if (output instanceof TaskOutput.Searched searched) {
      waitingTasks.addAll(
          plan.addSummary(Canary.createConfig(inputs), searched.summary(), group -> false).tasks());
      if (!waitingTasks.isEmpty() && !plan.isStopped()) {
        return takeTask();
      }
      check = createCheck(inputs, name, searched.summary());
    } else if (output instanceof TaskOutput.Overdue) {
      check =
          Check.createRequirement("canary", false, name + " was not caught within --time-limit");
    } else {
      check =
          new Check(
              "canary",
              Verdict.ERROR,
              name + " could not be run: " + ((TaskOutput.Failed) output).message());
    }
    waitingTasks.clear();
    return List.of();
  }

  /** Returns null until the search has ended. */
  @Nullable Check getCheck() {
    return check;
  }

  private List<NumberedTask> takeTask() {
    SearchTask task = waitingTasks.remove();
    List<String> ignoredIds =
        plan.getTotals().getFindingGroups().stream().map(FindingGroup::id).toList();
    return List.of(
        new NumberedTask(
            FIRST_TASK_ID + task.index(), new CampaignTask.CheckCanary(task, ignoredIds), null));
  }

  private Check createCheck(CampaignInputs inputs, String name, SearchSummary lastSummary) {
    if (lastSummary.end() == SearchSummary.End.FINDING) {
      FindingGroup group =
          plan.getTotals().getFindingGroups().stream()
              .filter(found -> !inputs.isMuted(found.example()))
              .max(Comparator.comparingLong(FindingGroup::firstRunId))
              .orElseThrow();
      return Check.createRequirement(
          "canary",
          true,
          "%s was caught by %s after %s"
              .formatted(
                  name,
                  group.violation().rule().getId(),
                  Formats.formatCount(group.firstRunId() + 1, "run")));
    }
    String runCount = Formats.formatCount(plan.getTotals().getCompletedCount(), "run");
    return Check.createRequirement("canary", false, name + " was not caught in " + runCount);
  }
}
