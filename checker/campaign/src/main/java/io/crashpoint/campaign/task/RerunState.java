package io.crashpoint.campaign.task;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RerunPart;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Collects the reruns of the earlier findings. A gate divides each into parts, since its verdict
 * waits for the slowest. The first part runs alone, and the others only if it leaves the status
 * open.
 */
final class RerunState {
  private static final int GATE_PART_COUNT = 8;

  private final TreeMap<Integer, TaskOutput> outputsByFinding = new TreeMap<>();
  private final TreeMap<Integer, TreeMap<Integer, TaskOutput>> partOutputsByFinding =
      new TreeMap<>();

  /** For each rerun that has ended without a result, that of the parts which have one. */
  private final TreeMap<Integer, FindingRerun.Result> partialResultsByFinding = new TreeMap<>();

  static CampaignTask.Rerun createFirstTask(CampaignInputs inputs, int findingIndex) {
    return new CampaignTask.Rerun(
        findingIndex, inputs.gate() == null ? RerunPart.WHOLE : new RerunPart(0, GATE_PART_COUNT));
  }

  /** Returns the tasks that follow {@code task}. */
  List<CampaignTask.Rerun> addOutput(CampaignTask.Rerun task, TaskOutput output) {
    int findingIndex = task.findingIndex();
    int partCount = task.part().count();
    TreeMap<Integer, TaskOutput> outputs =
        partOutputsByFinding.computeIfAbsent(findingIndex, index -> new TreeMap<>());
    outputs.put(task.part().index(), output);
    boolean isFirst = task.part().index() == 0;
    boolean isOpen = output instanceof TaskOutput.Reran reran && !reran.result().isFinal();
    if (outputs.size() == partCount || (isFirst && !isOpen)) {
      partOutputsByFinding.remove(findingIndex);
      TaskOutput merged = outputs.values().stream().reduce(RerunState::mergeOutputs).orElseThrow();
      outputsByFinding.put(findingIndex, merged);
      for (TaskOutput part : outputs.values()) {
        if (!(merged instanceof TaskOutput.Reran) && part instanceof TaskOutput.Reran reran) {
          partialResultsByFinding.merge(
              findingIndex, reran.result(), FindingRerun.Result::mergePart);
        }
      }
      return List.of();
    }
    return IntStream.range(1, isFirst ? partCount : 1)
        .mapToObj(index -> new CampaignTask.Rerun(findingIndex, new RerunPart(index, partCount)))
        .toList();
  }

  /** A part without a result fails the whole rerun. */
  private static TaskOutput mergeOutputs(TaskOutput first, TaskOutput second) {
    if (!(first instanceof TaskOutput.Reran earlier)) {
      return first;
    }
    return second instanceof TaskOutput.Reran later
        ? new TaskOutput.Reran(earlier.result().mergePart(later.result()))
        : second;
  }

  /** Returns what a rerun that has ended has shown, even if one of its parts has no result. */
  Optional<FindingRerun.Result> findResult(int findingIndex) {
    return outputsByFinding.get(findingIndex) instanceof TaskOutput.Reran reran
        ? Optional.of(reran.result())
        : Optional.ofNullable(partialResultsByFinding.get(findingIndex));
  }

  /** Returns the outputs of the reruns that have ended, by the index of their finding. */
  SortedMap<Integer, TaskOutput> getOutputs() {
    return outputsByFinding;
  }
}
