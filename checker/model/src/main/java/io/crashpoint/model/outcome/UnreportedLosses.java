package io.crashpoint.model.outcome;

import io.crashpoint.model.claim.LogBound;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Compares a recovered history with all that its node can have appended. Only claim level LOG shows
 * which of those entries the library took for durable, so no lower level can decide their loss.
 *
 * @param suffix the entries of {@code state} after its snapshot
 * @param endIndex the index at which the history ends
 */
record UnreportedLosses(
    AppliedHistory history,
    RecoveryObligation obligation,
    RecoveredState state,
    List<LogEntry> suffix,
    long endIndex) {
  boolean mayLackEntry() {
    LogBound bound = obligation.logBound;
    long undecodedCount = bound.undecodedProposalCount();
    return endIndex < bound.index()
        || lacksLastAppend()
        // A leader may begin its term with an entry of its own.
        || (undecodedCount >= 0
            && (state.lastTerm() < Math.max(state.term(), bound.term())
                || mayBeReplacedInUnknownTerm()
                || mayLackCommand(undecodedCount)
                || mayLackRequestedConfiguration(undecodedCount)));
  }

  boolean mayLackConfiguration() {
    LogBound bound = obligation.logBound;
    // A decoded message carries no entry above the bound's index.
    long proposalCount =
        Math.max(
            bound.undecodedProposalCount(),
            history.proposals.findLastRequestNumber(bound.proposalCount(), bound.index()));
    return mayLackEntry()
        && (history.getConfiguration(bound.index()).getKey() > getContinuedIndex()
            || mayLackRequestedConfiguration(proposalCount));
  }

  /** Returns whether the last entry can have reached the node while it was recovering. */
  boolean holdsInputOfRecovery() {
    LogBound input = obligation.recoveryInput;
    return !suffix.isEmpty()
        && (input.undecodedProposalCount() >= 0
            || (input.lastAppend() != null && endIndex > obligation.logBound.index()));
  }

  /** Without reported leaders, no event shows the term in which an unsaved tail is replaced. */
  private boolean mayBeReplacedInUnknownTerm() {
    return history.getHighestTerm() == 0
        && suffix.stream().anyMatch(entry -> entry.commandHash() != 0 && !history.isSaved(entry));
  }

  /** A replaced suffix can be as long as its replacement. */
  private boolean lacksLastAppend() {
    Message append = obligation.logBound.lastAppend();
    if (append == null) {
      return false;
    }
    return suffix.stream()
        .anyMatch(
            entry ->
                entry.index() == append.index()
                    && (append.logTerm() == 0
                        ? entry.term() != append.term() && !history.isSaved(entry)
                        : entry.term() != append.logTerm()));
  }

  private boolean mayLackCommand(long proposalCount) {
    long continuedIndex = getContinuedIndex();
    Long nextIndex = history.commands.higherKey(continuedIndex);
    if (nextIndex != null && history.proposals.getNumber(nextIndex) <= proposalCount) {
      return true;
    }
    Long lastIndex = history.commands.floorKey(continuedIndex);
    Map<Long, Long> unsavedCounts =
        suffix.stream()
            .filter(entry -> lastIndex == null || entry.index() > lastIndex)
            .collect(Collectors.groupingBy(LogEntry::commandHash, Collectors.counting()));
    return history.proposals.mayLackCommand(
        proposalCount,
        lastIndex == null ? 0 : history.proposals.getNumber(lastIndex),
        unsavedCounts);
  }

  private boolean mayLackRequestedConfiguration(long proposalCount) {
    Map.Entry<Long, Configuration> saved = history.getConfiguration(getContinuedIndex());
    return history.proposals.mayLackConfiguration(proposalCount, saved.getKey(), saved.getValue());
  }

  /** Returns the last index before the history is known to leave the saved one. */
  private long getContinuedIndex() {
    return suffix.stream()
        .filter(history::isUnsaved)
        .mapToLong(entry -> entry.index() - 1)
        .findFirst()
        .orElse(endIndex);
  }
}
