package io.crashpoint.model.rules;

import io.crashpoint.model.Answer;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Promises;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.Arrays;
import java.util.Objects;

/**
 * Invariant: a node restarts from any crash, takes no part in the protocol until it has recovered,
 * and fails only on an injected fault.
 */
public final class LifecycleRules {
  private LifecycleRules() {}

  public static void startIncarnation(Model model, NodeState node, Event.DiskOrigin origin) {
    node.phase = NodeState.Phase.RECOVERING;
    node.leadership = null;
    node.apply.readBounds.clear();
    if (model.profile.claimLevel() == ClaimLevel.LOG) {
      node.apply.captures.clear();
    }
    ClientRules.recordStart(model, node);
    node.vote.commandMayBeForwarded = false;
    node.vote.previousReceivedTerm =
        Math.max(node.vote.previousReceivedTerm, node.vote.receivedTerm);
    node.vote.receivedTerm = 0;
    node.vote.observedReceivedTerm = 0;
    Arrays.fill(node.vote.requests, null);
    Arrays.fill(node.lastAcknowledgements, null);
    node.joining |= origin != Event.DiskOrigin.RETAINED;
    if (origin == Event.DiskOrigin.RETAINED || node.incarnation == 1) {
      return;
    }
    if (origin == Event.DiskOrigin.ROLLED_BACK) {
      // The copy may precede an earlier loss, of which the node then no longer knows.
      node.disk.lostAcknowledged = model.history.root;
      node.disk.lostCommit = model.history.root;
      node.disk.lostVotes.clear();
    } else {
      retainLostPromises(node, origin);
    }
    node.promises = new Promises(model.history.root);
    node.promises.otherHistories = null;
    node.promises.requestedVotes = null;

    node.vote.candidatesByTerm.clear();
    node.disk.definedCountAtLoss = model.history.definedCount;
    node.disk.heldBeforeLoss = node.disk.everReplaced ? null : node.gap.getLastKnownTip(node.log);
    model.history.replacedNodes |= NodeSet.createSingleton(node.id);
    node.disk.replaced = true;
    node.disk.everReplaced = true;
    node.disk.firstIncarnation = node.incarnation;
    if (origin != Event.DiskOrigin.UNKNOWN) {
      node.disk.firstIncarnationIfRetained = node.incarnation;
    }
  }

  /**
   * A node that knows of its loss must abstain from what it may have promised. One that was rolled
   * back cannot know, and must vote after a restart of all nodes; the elections and commits that
   * count it are judged by their outcome.
   */
  private static void retainLostPromises(NodeState node, Event.DiskOrigin origin) {
    if (node.promises.acknowledged.index > node.disk.lostAcknowledged.index) {
      node.disk.lostAcknowledged = node.promises.acknowledged;
    }
    if (origin == Event.DiskOrigin.REPLACED && node.log.commit.index > node.disk.lostCommit.index) {
      node.disk.lostCommit = node.log.commit;
    }
    // A vote for itself ended with the incarnation that would have counted it.
    node.vote.candidatesByTerm.values().removeIf(candidate -> candidate == node.id);
    node.disk.lostVotes.putAll(node.vote.candidatesByTerm);
  }

  /**
   * Checks an action that needs a finished recovery; the id of {@code action} is its past tense.
   */
  public static void requireRecovered(Model model, NodeState node, SubCase action) {
    if (node.phase == NodeState.Phase.RECOVERING) {
      node.gap.recordActionInRecovery();
      rejectEarlyAction(model, node, action);
    } else if (node.phase == NodeState.Phase.UNKNOWN) {
      node.assumeRecovered(model.history, action);
    }
  }

  public static void rejectEarlyAction(Model model, NodeState node, SubCase action) {
    model.rejectEvent(node, action, action.getId() + " before its recovery finished");
  }

  public static void checkRecovered(Model model, NodeState node, RecoveredState state) {
    History history = model.history;
    RecoveredHistory recovered =
        RecoveredHistory.locateState(history, state, node.disk.formatted || !model.complete);
    Entry tip = recovered.tip();
    if (node.isAtFirstRecovery()) {
      history.recordInitialLog(tip);
    }
    Entry snapshot = Objects.requireNonNullElse(recovered.snapshot(), history.root);
    long appliedIndex = Math.max(snapshot.index, state.state().lastCommandIndex());
    Entry applied = appliedIndex == snapshot.index ? snapshot : tip.findAncestor(appliedIndex);
    if (applied != null && applied.recoveredState == null && state.state().intact()) {
      applied.recoveredState = state.state();
    }
    if (model.complete && snapshot.membership == null) {
      history.propagateFacts();
    }
    RecoveryObligation obligation = new RecoveryObligation(model, node);
    RecoveryRules.recordPreconditions(model, obligation, state);
    RecoveryCheck check = RecoveryRules.checkRecovery(model, obligation, state, recovered);
    node.counters.recoveryCount += node.incarnation > 1 && !node.disk.replaced ? 1 : 0;
    if (check.violation() != null) {
      // The node has broken these promises; keeping them would report the same loss at every
      // restart.
      node.promises = new Promises(history.root);
      node.phase = NodeState.Phase.SERVING;
      model.rejectEvent(check.violation());
    }
    long commitIndex =
        Math.max(
            state.commitIndex(), MembershipRules.findAppliedIndex(model, state, tip, appliedIndex));
    Entry commit = commitIndex > snapshot.index ? tip.findAncestor(commitIndex) : snapshot;
    node.log.commitKnown = commit != null;
    node.gap.recordRecoveredVoters(
        commit != null
            && commit.membership != null
            && commit.membership.matchesConfiguration(state.configuration(), node.joining));
    node.log.commit = Objects.requireNonNullElse(commit, snapshot);
    CommitRules.acceptSaved(model, node, node.log.commit);
    adoptState(node, state, snapshot, tip);
  }

  /**
   * What a recovery returns may still be unsynced, so it raises no promise. The node may
   * acknowledge it without a further notice, and must keep it from then on.
   */
  private static void adoptState(NodeState node, RecoveredState state, Entry snapshot, Entry tip) {
    Promises promises = node.promises;
    if (node.log.tip == null || !node.log.tip.isPrefixOf(tip)) {
      promises.addHistory(node.log.tip);
    }

    node.startServing(state.term());
    node.vote.durable = new Vote(state.term(), state.votedFor());
    node.vote.previousReceivedTerm = 0;
    node.vote.grantTerm = 0;
    node.vote.grants = 0;
    node.log.resetToRecovered(snapshot, tip);
    node.configuration = state.configuration();
    node.apply.indexKnown = true;
    node.apply.index = state.state().lastCommandIndex();
    node.apply.configurationIndex = node.apply.index;
    node.apply.restoredState = state.state();
    node.apply.restoreUnchecked = false;
  }

  public static void checkFailure(Model model, NodeState node, Event.Failed failure) {
    boolean recovering = node.phase == NodeState.Phase.RECOVERING;
    boolean damaged = failure.kind() == Event.FailureKind.DAMAGE_DETECTED;
    boolean stopped = damaged || failure.kind() == Event.FailureKind.STOPPED;
    // A process may outlive any other failure, so a gap may follow it.
    if (stopped || model.complete) {
      node.endIncarnation();
    }
    // No fault exempts an endless loop or a wrong state. Refusing to run on a replaced disk is
    // safe.
    if ((failure.faultInjected() && failure.kind().isExemptible())
        || (node.disk.replaced && stopped && !node.gap.mayBeRetainedDisk())) {
      return;
    }
    if (node.disk.replaced && stopped) {
      model.addUndecided(
          node,
          Rule.CANNOT_RESTART,
          "stopped on a disk whose disk_origin is unknown: " + failure.reason());
      return;
    }
    if (damaged) {
      model.addUndecided(
          node,
          recovering ? Rule.CANNOT_RESTART : Rule.NODE_FAILED,
          "stopped on damaged storage, which a fault or a bug may have caused: "
              + failure.reason());
      return;
    }
    SubCase subCase = classifyFailure(failure, recovering);
    if (subCase.getRule() == Rule.CANNOT_RESTART) {
      model.rejectEvent(createRecoveryFailure(new RecoveryObligation(model, node), failure));
      return;
    }

    model.rejectEvent(
        node,
        new Defect(subCase, subCase.getId() + ": " + failure.reason()),
        compareData(failure, Comparison.UNKNOWN),
        Comparison.UNKNOWN);
  }

  /** Of all failures, only a workload's divergence shows that the data is wrong. */
  private static Comparison compareData(Event.Failed failure, Comparison otherwise) {
    return failure.kind() == Event.FailureKind.DIVERGED
        ? Comparison.createIncorrect(
            "the state of a replay of the committed commands", failure.reason())
        : otherwise;
  }

  public static Violation createRecoveryFailure(
      RecoveryObligation obligation, Event.Failed failure) {
    Membership requiredDurable = obligation.requiredDurable.membership;
    SubCase subCase = classifyFailure(failure, true);
    return new Defect(subCase, subCase.getId() + " during recovery: " + failure.reason())
        .createViolation(
            obligation,
            compareData(
                failure,
                new Comparison(
                    Answer.UNKNOWN,
                    RecoveryRules.formatExpectedData(obligation.requiredDurable),
                    "none recovered")),
            new Comparison(
                Answer.UNKNOWN,
                requiredDurable == null ? "" : requiredDurable.configuration().toString(),
                "none recovered"));
  }

  private static SubCase classifyFailure(Event.Failed failure, boolean recovering) {
    return switch (failure.kind()) {
      case STOPPED, DAMAGE_DETECTED -> recovering ? SubCase.RECOVERY_STOPPED : SubCase.STOPPED;
      case THREW -> recovering ? SubCase.RECOVERY_THREW : SubCase.THREW;
      case HUNG -> recovering ? SubCase.RECOVERY_HUNG : SubCase.HUNG;
      case STALLED -> recovering ? SubCase.RECOVERY_STALLED : SubCase.STALLED;
      case LEAKED -> recovering ? SubCase.RECOVERY_LEAKED : SubCase.LEAKED;
      case DIVERGED -> SubCase.DIVERGED;
      case WRONG_RESULT -> SubCase.WRONG_RESULT;
      case INVARIANT_VIOLATED -> SubCase.INVARIANT_VIOLATED;
      case REMOVED_MEMBER -> SubCase.REMOVED_MEMBER;
      case ACTIVE_AFTER_STOP -> SubCase.ACTIVE_AFTER_STOP;
      case TOOL_FAILED -> SubCase.TOOL_FAILED;
      case BACKUP_LOST -> SubCase.BACKUP_LOST;
      case GROUP_LOST -> SubCase.GROUP_LOST;
      case GROUP_RETURNED -> SubCase.GROUP_RETURNED;
    };
  }
}
