package io.crashpoint.triage.grouping;

import io.crashpoint.model.Rule;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What suggests that two findings have one bug. journal/groups.md compares other relations.
 *
 * @param suspects the most likely first
 */
public record GroupingFeatures(
    Cause cause, Rule rule, Set<String> symptomIds, List<CodeLocation> suspects, long runCount) {
  /** A report shows so many suspects. */
  private static final int SUSPECT_COUNT = 3;

  /**
   * Returns keys of which two related findings share at least one, so that few pairs need a
   * comparison.
   */
  List<String> listKeys() {
    List<String> keys = new ArrayList<>(listMethods(1));
    Stream.concat(symptomIds.stream(), listMethods(SUSPECT_COUNT).stream())
        .forEach(key -> keys.add(rule.getId() + " " + key));
    return keys;
  }

  boolean isRelated(GroupingFeatures other) {
    if (sharesSuspect(other, 1)
        && (cause.isMissingSync() == other.cause.isMissingSync()
            || !(hasForeignSuspect() || other.hasForeignSuspect()))) {
      return true;
    }
    if (cause.isMissingSync()
        && other.cause.isMissingSync()
        && !getSite().equals(other.getSite())) {
      return false; // Each needs a repair of its own.
    }
    // Trials have located a missing sync, so its lower-ranked suspects are no evidence.
    boolean compareSuspects =
        namesSiteOf(other)
            || other.namesSiteOf(this)
            || !(cause.isMissingSync() || other.cause.isMissingSync());
    return rule == other.rule
        && (sharesSymptom(other) || (compareSuspects && sharesSuspect(other, SUSPECT_COUNT)));
  }

  /** In a build with two bugs, the ranking can give a missing sync the suspect of the other. */
  private boolean hasForeignSuspect() {
    return cause.isMissingSync()
        && cause.stacks().stream()
            .flatMap(stack -> stack.frames().stream())
            .map(CodeLocation::formatTopLevelMethod)
            .noneMatch(listMethods(1)::contains);
  }

  /** The signature of a crash window may continue after the method of its storage call. */
  private boolean namesSiteOf(GroupingFeatures other) {
    return (cause.signature() + ":").contains(" in " + other.getSite() + ":");
  }

  /** Returns the end of the signature, from its method on. */
  private String getSite() {
    int index = cause.signature().lastIndexOf(" in ");
    return cause.signature().substring(index < 0 ? 0 : index + " in ".length());
  }

  /** A symptom of another rule often comes from a second bug in the same run. */
  private boolean sharesSymptom(GroupingFeatures other) {
    return symptomIds.stream()
        .anyMatch(id -> id.startsWith(rule.getId()) && other.symptomIds.contains(id));
  }

  private boolean sharesSuspect(GroupingFeatures other, int count) {
    return !Collections.disjoint(listMethods(count), other.listMethods(count));
  }

  private List<String> listMethods(int count) {
    return suspects.stream().limit(count).map(CodeLocation::formatTopLevelMethod).toList();
  }
}
