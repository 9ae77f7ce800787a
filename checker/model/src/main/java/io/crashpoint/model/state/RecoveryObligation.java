package io.crashpoint.model.state;

import io.crashpoint.model.claim.Acknowledgement;
import io.crashpoint.model.claim.LogBound;
import io.crashpoint.model.claim.Vote;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bounds on what a node may recover if it crashes at one instant. Immutable. */
public final class RecoveryObligation {
  /** All that a recovery must keep, at any claim level. Equal bounds accept the same losses. */
  public record LowerBounds(
      Entry requiredDurable,
      Entry acknowledged,
      Vote vote,
      Acknowledgement acknowledgement,
      long acknowledgedSnapshotIndex) {}

  public final int node;
  public final int incarnation;
  public final long sequence;
  public final boolean formatted;
  public final boolean diskReplaced;
  public final boolean joining;

  /** Whether the disk is one of an earlier cluster, which a recovery may refuse. */
  public final boolean foreignDisk;

  /** The lower bounds. */
  public final Entry requiredDurable;

  public final Entry acknowledged;
  public final Vote vote;
  public final Acknowledgement acknowledgement;
  public final long acknowledgedSnapshotIndex;

  /** No bound: a history that ends below it may or may not have lost an entry that counted. */
  public final long possiblyCountedIndex;

  /** No bounds either: see {@link Promises#logBound} and {@link Promises#recoveryInput}. */
  public final LogBound logBound;

  public final LogBound recoveryInput;

  /** The upper bounds; null if unknown. */
  public final @Nullable Entry tip;

  public final @Nullable List<Entry> otherHistories;
  public final Promises.@Nullable VoteList requestedVotes;

  /** The highest term in a received message that may name a leader. */
  public final long leaderMessageTerm;

  /** The highest term of whose commits the disk may know. */
  public final long maxCommitTerm;

  /** The last saved entry; null if the trace is incomplete. */
  public final @Nullable Entry saved;

  /** Reference points that only the shape uses. */
  public final Entry durable;

  public final long appliedIndex;
  public final long installIndex;
  public final Entry snapshot;
  public final @Nullable Entry lastInstall;

  public RecoveryObligation(Model model, NodeState state) {
    Promises promises = state.promises;
    History history = model.history;
    node = state.id;
    incarnation = state.incarnation;
    sequence = state.sequence;
    formatted = state.disk.formatted;
    diskReplaced = state.disk.replaced;
    joining = state.joining;
    foreignDisk = state.disk.foreign;
    requiredDurable = promises.requiredDurable;
    acknowledged = promises.acknowledged;
    vote = promises.vote;
    acknowledgement = promises.acknowledgement;
    acknowledgedSnapshotIndex = promises.snapshotIndex;
    possiblyCountedIndex = promises.possiblyCountedIndex;
    logBound = promises.logBound;
    recoveryInput = promises.recoveryInput;
    appliedIndex = state.apply.progressIndex;
    installIndex = state.apply.installIndex;
    tip = state.log.tip;
    otherHistories = promises.otherHistories;
    requestedVotes = promises.requestedVotes;
    leaderMessageTerm = state.vote.leaderMessageTerm;
    maxCommitTerm =
        diskReplaced || state.gap.termlessMessageReceived
            ? Long.MAX_VALUE
            : Math.max(state.term, Math.max(leaderMessageTerm, state.vote.previousReceivedTerm));
    saved = model.complete ? history.saved : null;
    durable = state.log.durable;
    snapshot = state.log.snapshot;
    lastInstall = state.log.lastInstall;
  }

  public LowerBounds getLowerBounds() {
    return new LowerBounds(
        requiredDurable, acknowledged, vote, acknowledgement, acknowledgedSnapshotIndex);
  }

  /** Returns whether the node may have held {@code entry} in its log or in a snapshot. */
  public boolean mayHaveHeld(Entry entry) {
    return formatted
        || tip == null
        || otherHistories == null
        || !entry.isMissingFrom(tip)
        || !entry.isMissingFrom(requiredDurable)
        || otherHistories.stream().anyMatch(other -> !entry.isMissingFrom(other));
  }
}
