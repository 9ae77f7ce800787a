package io.crashpoint.campaign.task;

import io.crashpoint.campaign.finding.ShrunkFinding;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.report.Check;
import io.crashpoint.triage.finding.FindingGroup;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Takes each signature of a campaign through shrinking and confirmation, once. */
final class TriageState {
  /** Negative, so that triage starts before any search task that waits. */
  private static final long FIRST_TASK_ID = -1_000_000_000;

  private final Map<String, FindingGroup> groupsById = new LinkedHashMap<>();
  private final Map<String, ShrunkFinding> confirmedById = new HashMap<>();
  private final Map<String, Check> failuresById = new TreeMap<>();
  private long taskCount;
  private double childCpuSeconds;

  /** Returns the task of {@code shrink}, or none if its signature already has one. */
  List<NumberedTask> startShrinking(CampaignTask.Shrink shrink) {
    return groupsById.putIfAbsent(shrink.group().id(), shrink.group()) != null
        ? List.of()
        : List.of(new NumberedTask(FIRST_TASK_ID + taskCount++, shrink, null));
  }

  List<NumberedTask> addShrinkOutput(long taskId, String findingId, TaskOutput output) {
    if (output instanceof TaskOutput.Shrunk shrunk) {
      CampaignTask confirm = new CampaignTask.Confirm(findingId, shrunk.finding());
      return List.of(new NumberedTask(FIRST_TASK_ID + taskCount++, confirm, taskId));
    }
    addFailure(findingId, (TaskOutput.Failed) output);
    return List.of();
  }

  void addConfirmOutput(CampaignTask.Confirm task, TaskOutput output) {
    if (output instanceof TaskOutput.Confirmed confirmed) {
      childCpuSeconds += confirmed.cpuSeconds();
      confirmedById.put(task.findingId(), task.finding());
    } else {
      addFailure(task.findingId(), (TaskOutput.Failed) output);
    }
  }

  private void addFailure(String findingId, TaskOutput.Failed failure) {
    FindingGroup group = Objects.requireNonNull(groupsById.get(findingId));
    failuresById.put(findingId, ShrunkFinding.createFailure(group, failure.message()));
  }

  boolean isIdle() {
    return confirmedById.size() + failuresById.size() == groupsById.size();
  }

  /** Returns every group; those of the main search have the counts of its {@code totals}. */
  List<FindingGroup> listGroups(CampaignTotals totals) {
    Map<String, FindingGroup> current = new LinkedHashMap<>(groupsById);
    totals.getFindingGroups().forEach(group -> current.replace(group.id(), group));
    return List.copyOf(current.values());
  }

  @Nullable ShrunkFinding findConfirmed(String findingId) {
    return confirmedById.get(findingId);
  }

  List<Check> listFailures() {
    return List.copyOf(failuresById.values());
  }

  double getChildCpuSeconds() {
    return childCpuSeconds;
  }

  double getShrinkCpuSeconds() {
    return confirmedById.values().stream().mapToDouble(ShrunkFinding::cpuSeconds).sum();
  }
}
