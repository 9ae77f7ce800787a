package io.crashpoint.explorer;

import io.crashpoint.triage.finding.FindingGroup;
import java.util.List;

/** The shared search state from which a task starts. Nothing changes it, so threads share it. */
public record SearchSnapshot(
    FeatureCounts features, List<FindingGroup> findingGroups, long runCount) {
  public static SearchSnapshot createEmpty() {
    return new SearchSnapshot(new FeatureCounts(), List.of(), 0);
  }
}
