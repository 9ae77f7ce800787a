package io.crashpoint.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bounds on what a node may recover if it crashes at one instant. Immutable. */
public final class RecoveryObligation {
  final int node;
  final int incarnation;
  final long sequence;
  final boolean formatted;
  final boolean diskReplaced;
  final boolean joining;

  /** The lower bounds. */
  final Entry owed;

  final Entry acknowledged;
  final Vote vote;

  /** The upper bounds; null if unknown. */
  final @Nullable Entry tip;

  final @Nullable List<Entry> otherHistories;
  final @Nullable List<Vote> requestedVotes;

  /** The highest term in a received message that may name a leader. */
  final long leaderMessageTerm;

  /** The last saved entry; null if the trace is incomplete. */
  final @Nullable Entry saved;

  /** Reference points that only the shape uses. */
  final Entry durable;

  final Entry snapshot;
  final @Nullable Entry lastInstall;

  RecoveryObligation(Model model, NodeState state) {
    Promises promises = state.promises;
    History history = model.history;
    node = state.id;
    incarnation = state.incarnation;
    sequence = state.sequence;
    formatted = state.formatted;
    diskReplaced = state.diskReplaced;
    joining = state.joining;
    owed = promises.owed;
    acknowledged = promises.acknowledged;
    vote = promises.vote;
    tip = state.tip;
    otherHistories = promises.otherHistories;
    requestedVotes = promises.requestedVotes;
    leaderMessageTerm = state.leaderMessageTerm;
    saved = model.complete ? history.saved : null;
    durable = state.durable;
    snapshot = state.snapshot;
    lastInstall = state.lastInstall;
  }

  /** Returns whether the node may have held {@code entry} in its log or in a snapshot. */
  boolean mayHaveHeld(Entry entry) {
    return formatted
        || tip == null
        || otherHistories == null
        || !entry.isMissingFrom(tip)
        || !entry.isMissingFrom(owed)
        || otherHistories.stream().anyMatch(other -> !entry.isMissingFrom(other));
  }
}
