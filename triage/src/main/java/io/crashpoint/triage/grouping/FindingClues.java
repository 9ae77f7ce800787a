package io.crashpoint.triage.grouping;

import io.crashpoint.model.Rule;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import java.util.List;

/**
 * What suggests that two findings have one bug.
 *
 * @param suspects the most likely first
 */
public record FindingClues(Cause cause, Rule rule, List<CodeLocation> suspects, long runCount) {
  boolean isRelated(FindingClues other) {
    return !suspects.isEmpty()
        && !other.suspects.isEmpty()
        && suspects.get(0).formatMethod().equals(other.suspects.get(0).formatMethod());
  }
}
