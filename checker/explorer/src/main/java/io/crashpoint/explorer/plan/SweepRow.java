package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RecoveryAnswer;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.model.Answer;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.step.CallAddress;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * All runs of a sweep whose first crash is at one storage call.
 *
 * @param runCount one for each class of loss, and for each second crash that the cluster ran
 * @param histories "old", "new" or both; "unknown" without a read-back
 * @param configurations the voter sets that were recovered, and an entry for an exempted refusal to
 *     start or for a suspect disk that was replaced
 */
public record SweepRow(
    String profile,
    CallAddress address,
    long runCount,
    long violationCount,
    Answer data,
    Answer voters,
    SortedSet<String> histories,
    SortedSet<String> configurations) {
  static SweepRow create(String profile, CallAddress address, RunResult result) {
    RecoveryAnswer recovery = result.recovery();
    Violation violation = result.violation();
    SortedSet<String> histories = new TreeSet<>();
    SortedSet<String> configurations = new TreeSet<>();
    Answer data = Answer.UNKNOWN;
    Answer voters = Answer.UNKNOWN;
    if (RecoveryAnswer.START_REFUSED.equals(recovery)) {
      // In a run that passes, the refusal has an exemption, such as damage to the node's disk.
      if (result.verdict() == Verdict.PASS) {
        configurations.add(RecoveryAnswer.START_REFUSED.configuration());
      }
    } else if (RecoveryAnswer.DISK_REPLACED.equals(recovery)) {
      configurations.add(RecoveryAnswer.DISK_REPLACED.configuration());
    } else if (RecoveryAnswer.WORKLOAD_UNCHECKED.equals(recovery)) {
      configurations.add(RecoveryAnswer.WORKLOAD_UNCHECKED.configuration());
    } else if (RecoveryAnswer.UNREPORTED.equals(recovery)) {
      histories.add("unknown");
      configurations.add(RecoveryAnswer.UNREPORTED.configuration());
    } else if (recovery != null) {
      histories.add(recovery.installedHistory() ? "new" : "old");
      configurations.add(recovery.configuration());
      data = recovery.data();
      voters = recovery.voters();
    }
    if (violation != null && violation.node() == address.node()) {
      data = violation.data();
      voters = violation.voters();
    }
    return new SweepRow(
        profile, address, 1, violation == null ? 0 : 1, data, voters, histories, configurations);
  }

  SweepRow mergeRow(SweepRow other) {
    return new SweepRow(
        profile,
        address,
        runCount + other.runCount,
        violationCount + other.violationCount,
        data.combineWith(other.data),
        voters.combineWith(other.voters),
        mergeSets(histories, other.histories),
        mergeSets(configurations, other.configurations));
  }

  private static SortedSet<String> mergeSets(SortedSet<String> first, SortedSet<String> second) {
    SortedSet<String> union = new TreeSet<>(first);
    union.addAll(second);
    return union;
  }
}
