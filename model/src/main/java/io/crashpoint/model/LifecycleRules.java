package io.crashpoint.model;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;

/**
 * Invariant: a node restarts from any crash, takes no part in the protocol until it has recovered,
 * and fails only on an injected fault.
 */
final class LifecycleRules {
  private LifecycleRules() {}

  static void startIncarnation(Model model, NodeState node, Event.DiskOrigin origin) {
    node.phase = NodeState.Phase.RECOVERING;
    node.leadership = null;
    node.readBounds.clear();
    node.receivedTerm = 0;
    node.claimedCommitIndex = 0;
    node.restart = null;
    node.boundsBeforeGap = null;
    node.uncommittedTerm = null;
    node.singleGap = null;
    node.actionImplyingRecovery = null;
    Arrays.fill(node.voteRequests, null);
    if (origin == Event.DiskOrigin.RETAINED || node.incarnation == 1) {
      node.restart = model.complete || node.everReplaced ? null : new LostTailRules.Restart();
      return;
    }
    if (node.promises.acknowledged.index > node.lostAcknowledged.index) {
      node.lostAcknowledged = node.promises.acknowledged;
    }
    if (origin == Event.DiskOrigin.REPLACED && node.commit.index > node.lostCommit.index) {
      node.lostCommit = node.commit;
    }
    node.promises = new Promises(model.history.root);
    node.promises.otherHistories = null;
    node.promises.requestedVotes = null;
    // A vote for itself died with the incarnation that would have counted it.
    node.votes.values().removeIf(candidate -> candidate == node.id);
    node.lostVotes.putAll(node.votes);
    node.votes.clear();
    node.definedCountAtDiskLoss = model.history.definedCount;
    node.heldBeforeDiskLoss =
        node.everReplaced ? null : Objects.requireNonNullElse(node.tip, node.tipBeforeGap);
    model.history.replacedNodes |= NodeSet.createSingleton(node.id);
    node.diskReplaced = true;
    node.joining = true;
    node.everReplaced = true;
  }

  /** Checks an action that needs a finished recovery; {@code action} is its past tense. */
  static void requireRecovered(Model model, NodeState node, String action) {
    if (node.phase == NodeState.Phase.RECOVERING) {
      node.restart = null;
      rejectEarlyAction(model, node, action);
    } else if (node.phase == NodeState.Phase.UNKNOWN) {
      // The recovery was not observed; only the lower bounds that a restart keeps are known.
      node.phase = NodeState.Phase.SERVING;
      node.formatted = false;
      node.diskReplaced = false;
      node.term = node.promises.vote.term();
      node.commit = model.history.root;
      node.adoptedSnapshot = model.history.root;
      node.appliedIndex = 0;
      node.verifiedConfiguration = null;
      node.boundsBeforeGap = null;
      node.restart = null;
      node.actionImplyingRecovery = action;
    }
  }

  private static void rejectEarlyAction(Model model, NodeState node, String action) {
    model.reject(
        node, Rule.ACTIVE_BEFORE_RECOVERY, action, action + " before its recovery finished");
  }

  static void checkRecovered(Model model, NodeState node, RecoveredState state) {
    History history = model.history;
    if (node.boundsBeforeGap != null) {
      // An incarnation recovers once, so the gap hid no step of a serving node.
      node.promises = node.boundsBeforeGap.promises();
      node.tip = node.boundsBeforeGap.tip();
      node.boundsBeforeGap = null;
    }
    RecoveredHistory recovered =
        RecoveredHistory.locate(history, state, node.formatted || !model.complete);
    Entry tip = recovered.tip();
    if (node.formatted && node.incarnation == 1) {
      history.formattedIndex = Math.max(history.formattedIndex, tip.index);
    }
    VoteRules.recordRecovered(model, node, new Vote(state.term(), state.votedFor()));
    RecoveryCheck check =
        RecoveryRules.checkRecovery(model, new RecoveryObligation(model, node), state, recovered);
    node.recoveryCount += node.incarnation > 1 && !node.diskReplaced ? 1 : 0;
    if (check.violation() != null) {
      // The node has broken these promises; keeping them would report the same loss at every
      // restart.
      node.promises = new Promises(history.root);
      node.phase = NodeState.Phase.SERVING;
      model.reject(check.violation());
    }
    Entry snapshot = Objects.requireNonNullElse(recovered.snapshot(), history.root);
    Entry commit =
        state.commitIndex() > snapshot.index ? tip.findAncestor(state.commitIndex()) : snapshot;
    node.commitKnown = commit != null;
    node.commit = Objects.requireNonNullElse(commit, snapshot);
    CommitRules.acceptSaved(model, node, node.commit);
    adoptState(node, state, snapshot, tip);
    LostTailRules.recordRecovery(model, node, state, tip);
    if (node.actionImplyingRecovery != null) {
      rejectEarlyAction(model, node, node.actionImplyingRecovery);
    }
  }

  /**
   * What a recovery returns may still be unsynced, so it raises no promise. The node may
   * acknowledge it without a further notice, and owes it from then on.
   */
  private static void adoptState(NodeState node, RecoveredState state, Entry snapshot, Entry tip) {
    Promises promises = node.promises;
    if (node.tip == null || !node.tip.isPrefixOf(tip)) {
      promises.addHistory(node.tip);
    }

    node.phase = NodeState.Phase.SERVING;
    node.formatted = false;
    node.diskReplaced = false;
    node.term = state.term();
    node.durableVote = new Vote(state.term(), state.votedFor());
    node.grantTerm = 0;
    node.grants = 0;
    node.hiddenGrantTerm = 0;
    node.tip = tip;
    node.gapIndex = 0;
    node.highestIndex = tip.index;
    node.highestIndexInEarlierTerms = tip.index;
    node.durable = tip;
    node.truncationPending = false;
    node.snapshot = snapshot;
    node.adoptedSnapshot = snapshot;
    node.install = null;
    node.lastInstall = null;
    node.gapSeen = false;
    node.heldHistories.clear();
    node.configuration = state.configuration();
    node.verifiedConfiguration = null;
    node.captures.clear();
    node.hiddenCaptureIndex = -1;
    node.singleHiddenCaptureIndexes.clear();
    node.appliedIndexKnown = true;
    node.appliedIndex = state.state().lastCommandIndex();
  }

  static void checkFailure(Model model, NodeState node, Event.Failed failure) {
    boolean recovering = node.phase == NodeState.Phase.RECOVERING;
    node.endLeadership();
    node.phase = NodeState.Phase.DOWN;
    // No fault excuses an endless loop. Refusing to run on a replaced disk is safe.
    if ((failure.faultInjected() && failure.kind() != Event.FailureKind.HUNG)
        || (node.diskReplaced && failure.kind() == Event.FailureKind.STOPPED)) {
      return;
    }
    if (recovering) {
      model.reject(createRecoveryFailure(new RecoveryObligation(model, node), failure));
      return;
    }
    Rule rule =
        switch (failure.kind()) {
          case STOPPED, THREW -> Rule.NODE_FAILED;
          case HUNG -> Rule.NODE_HUNG;
          case STALLED -> Rule.NO_PROGRESS;
        };
    model.reject(node, rule, formatKind(failure), formatKind(failure) + ": " + failure.reason());
  }

  static Violation createRecoveryFailure(RecoveryObligation obligation, Event.Failed failure) {
    Membership owed = obligation.owed.membership;
    return new Defect(
            Rule.CANNOT_RESTART,
            formatKind(failure),
            formatKind(failure) + " during recovery: " + failure.reason())
        .createViolation(
            obligation.node,
            obligation.incarnation,
            obligation.sequence,
            new Comparison(
                Answer.UNKNOWN,
                RecoveryRules.formatExpectedData(obligation.owed),
                "none recovered"),
            new Comparison(
                Answer.UNKNOWN,
                owed == null ? "" : owed.configuration().toString(),
                "none recovered"));
  }

  private static String formatKind(Event.Failed failure) {
    return failure.kind().name().toLowerCase(Locale.ROOT);
  }
}
