package io.crashpoint.model.rules;

import io.crashpoint.model.Answer;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.RecoveryObligation;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.Term;
import io.crashpoint.model.state.Vote;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: a recovery returns one history between the bounds of the node's obligation, with that
 * history's state and newest configuration, and a term and vote that honour its promises.
 */
public final class RecoveryRules {
  private RecoveryRules() {}

  /** Judges {@code state} without changing the model. */
  public static RecoveryCheck checkRecovery(
      Model model,
      RecoveryObligation obligation,
      RecoveredState state,
      RecoveredHistory recovered) {
    Defect dataDefect = checkData(model, obligation, state, recovered);
    Membership expected = findExpectedMembership(obligation.owed, recovered.tip());
    Defect votersDefect = checkVoters(model, obligation, state, recovered, expected);
    Defect defect = dataDefect == null ? votersDefect : dataDefect;
    if (defect == null) {
      defect = checkVote(model, obligation, state, recovered.tip());
    }
    Answer data = getAnswer(dataDefect, recovered.tip().state != null);
    Answer voters = getAnswer(votersDefect, expected != null);
    Violation violation =
        defect == null
            ? null
            : defect.createViolation(
                obligation.node,
                obligation.incarnation,
                obligation.sequence,
                new Comparison(data, formatExpectedData(obligation.owed), formatData(state)),
                new Comparison(
                    voters,
                    expected == null ? "" : expected.configuration().toString(),
                    state.configuration().toString()));
    Entry snapshot = recovered.snapshot();
    boolean installedHistory =
        obligation.lastInstall != null
            && snapshot != null
            && snapshot.index >= obligation.lastInstall.index;
    return new RecoveryCheck(
        violation,
        data,
        voters,
        installedHistory,
        RecoveryShape.computeShape(obligation, state, recovered));
  }

  private static Answer getAnswer(@Nullable Defect defect, boolean known) {
    if (defect != null) {
      return Answer.INCORRECT;
    }
    return known ? Answer.CORRECT : Answer.UNKNOWN;
  }

  private static @Nullable Defect checkData(
      Model model,
      RecoveryObligation obligation,
      RecoveredState state,
      RecoveredHistory recovered) {
    Entry tip = recovered.tip();
    Entry snapshot = recovered.snapshot();
    if (recovered.defect() != null || snapshot == null) {
      return recovered.defect();
    } else if (obligation.owed.isMissingFrom(tip)) {
      boolean acknowledged = obligation.acknowledged.isMissingFrom(tip);
      return new Defect(
          Rule.DURABLE_ENTRY_LOST,
          acknowledged ? "acknowledged-entries-missing" : "durable-entries-missing",
          "recovered a history through "
              + tip
              + ", but it had "
              + (acknowledged
                  ? "acknowledged " + obligation.acknowledged
                  : "reported " + obligation.owed + " durable"));
    } else if (!obligation.mayHaveHeld(tip)) {
      return RecoveredHistory.createDefect(
          "history-never-held",
          "a history through " + tip + " that it never held or had replaced durably");
    } else if (isUnsaved(model, obligation, snapshot)) {
      return RecoveredHistory.createDefect(
          "snapshot-not-saved", "a snapshot at " + snapshot + ", which is not a saved entry");
    } else if (state.commitIndex() > tip.index) {
      return RecoveredHistory.createDefect(
          "commit-beyond-history",
          "commit index " + state.commitIndex() + " and a history through " + tip);
    } else if (isUnsaved(model, obligation, tip.findAncestor(state.commitIndex()))) {
      return RecoveredHistory.createDefect(
          "commit-not-saved",
          "commit index " + state.commitIndex() + ", where its log holds an unsaved entry");
    }
    return checkState(model, obligation, state.state(), snapshot, tip);
  }

  private static @Nullable Defect checkState(
      Model model, RecoveryObligation obligation, StateDigest state, Entry snapshot, Entry tip) {
    Entry applied = tip.findAncestor(state.lastCommandIndex());
    String cause = null;
    if (!state.intact()) {
      cause = "snapshot-bytes-damaged";
    } else if (state.lastCommandIndex() > tip.index || isUnsaved(model, obligation, applied)) {
      cause = "state-ahead-of-history";
    } else if (snapshot.state != null
        && state.lastCommandIndex() < snapshot.state.lastCommandIndex()) {
      cause = "state-behind-snapshot";
    } else if (applied != null && applied.state != null && !applied.state.equals(state)) {
      cause = "state-differs";
    }
    return cause == null
        ? null
        : RecoveredHistory.createDefect(
            cause,
            StateMachineRules.formatState(state)
                + " with a snapshot at "
                + snapshot
                + " and a history through "
                + tip);
  }

  private static boolean isUnsaved(
      Model model, RecoveryObligation obligation, @Nullable Entry entry) {
    if (entry == null || obligation.formatted || entry.index <= model.history.formattedIndex) {
      return false;
    }
    return obligation.saved == null
        ? entry.conflictsWith(model.history.saved)
        : entry.isMissingFrom(obligation.saved);
  }

  /** A configuration entry that the node owes binds it even if recovery lost the entry. */
  public static @Nullable Membership findExpectedMembership(Entry lastOwed, Entry tip) {
    Membership owed = lastOwed.membership;
    return owed != null && owed.entry().isMissingFrom(tip) ? owed : tip.membership;
  }

  private static @Nullable Defect checkVoters(
      Model model,
      RecoveryObligation obligation,
      RecoveredState state,
      RecoveredHistory recovered,
      @Nullable Membership expected) {
    Configuration actual = state.configuration();
    Entry snapshot = Objects.requireNonNullElse(recovered.snapshot(), model.history.root);
    if (expected != null && !isInForce(model, obligation, expected, snapshot, actual)) {
      String cause =
          expected.matchesSince(0, actual, true)
              ? "voters-older-than-history"
              : "voters-not-in-history";
      return new Defect(
          Rule.WRONG_RECOVERED_VOTERS,
          cause,
          "recovered the voters "
              + actual
              + ", but its history through "
              + recovered.tip()
              + " gives "
              + expected.configuration());
    }
    SnapshotMetadata metadata = state.snapshot();
    if (metadata != null
        && recovered.snapshot() != null
        && snapshot.membership != null
        && !snapshot.membership.matches(
            metadata.configuration(), obligation.joining || snapshot.index == 0)) {
      return new Defect(
          Rule.WRONG_SNAPSHOT_VOTERS,
          "recovered-snapshot-configuration",
          "recovered a snapshot at "
              + snapshot
              + " with the voters "
              + metadata.configuration()
              + ", but that index has "
              + snapshot.membership.configuration());
    }
    return null;
  }

  private static boolean isInForce(
      Model model,
      RecoveryObligation obligation,
      Membership newest,
      Entry snapshot,
      Configuration actual) {
    if (model.isEffectiveOnAppend()) {
      return newest.matches(actual, obligation.joining);
    }
    Membership committed = newest;
    while (committed != null && isUnsaved(model, obligation, committed.entry())) {
      committed = committed.previous();
    }
    return committed == null || committed.matchesSince(snapshot.index, actual, obligation.joining);
  }

  private static @Nullable Defect checkVote(
      Model model, RecoveryObligation obligation, RecoveredState state, Entry tip) {
    Vote vote = new Vote(state.term(), state.votedFor());
    if (!vote.covers(obligation.vote)) {
      return new Defect(
          Rule.WRONG_RECOVERED_VOTE,
          vote.term() < obligation.vote.term() ? "term-lost" : "vote-lost",
          "recovered " + vote + ", but it had promised " + obligation.vote);
    } else if (vote.term() < tip.term.number
        && !obligation.formatted
        && tip.index > model.history.formattedIndex) {
      return new Defect(
          Rule.WRONG_RECOVERED_VOTE,
          "term-behind-log",
          "recovered " + vote + " and a history through " + tip);
    }
    // A library may record the term's leader as its vote, which can no longer affect the election.
    Term term = model.history.terms.get(vote.term());
    boolean mayBeCandidate =
        vote.candidate() == NodeSet.NO_NODE
            || term == null
            || !NodeSet.contains(
                term.nonCandidates & ~model.history.replacedNodes, vote.candidate());
    // It can learn of that leader from any peer, but not from a vote request.
    boolean leaderHidden =
        !model.complete
            && (term == null || term.leader == NodeSet.NO_NODE)
            && obligation.leaderMessageTerm >= vote.term();
    boolean plausible =
        vote.candidate() == NodeSet.NO_NODE
            || vote.candidate() == obligation.node
            || vote.equals(obligation.vote)
            || (obligation.requestedVotes != null && obligation.requestedVotes.contains(vote))
            || (mayBeCandidate && (obligation.requestedVotes == null || leaderHidden))
            || (term != null && term.leader == vote.candidate());
    return plausible ? null : createUnrequestedVote(vote);
  }

  public static Defect createUnrequestedVote(Vote vote) {
    return new Defect(
        Rule.WRONG_RECOVERED_VOTE,
        "vote-never-cast",
        "recovered " + vote + ", which that node never requested");
  }

  public static String formatExpectedData(Entry owed) {
    return "one history without holes that includes " + owed;
  }

  public static String formatData(RecoveredState state) {
    SnapshotMetadata snapshot = state.snapshot();
    List<LogEntry> entries = state.entries();
    return (snapshot == null
            ? "no snapshot"
            : "snapshot at " + Entry.formatPosition(snapshot.index(), snapshot.term()))
        + (entries.isEmpty()
            ? ", empty log"
            : ", "
                + entries.size()
                + " entries from index "
                + entries.get(0).index()
                + " to "
                + entries.get(entries.size() - 1).index())
        + ", last "
        + Entry.formatPosition(state.lastIndex(), state.lastTerm());
  }
}
