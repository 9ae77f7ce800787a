package io.crashpoint.model.partial;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.rules.LifecycleRules;
import io.crashpoint.model.state.GapState;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Promises;
import io.crashpoint.model.state.Restart;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.Objects;

/**
 * Keeps the {@link GapState} of a node: a gap makes facts unknown, and each observed event may show
 * some of them again.
 */
public final class GapTracker {
  private GapTracker() {}

  /** Counts the events of a gap, before it is skipped. */
  public static void countMissingEvents(NodeState node, long eventCount) {
    node.counters.missingEventCount = addSaturated(node.counters.missingEventCount, eventCount);
    long earlierGrantCount = node.gap.hiddenGrantTerm < node.term ? 0 : node.gap.hiddenGrantCount;
    node.gap.hiddenGrantCount = addSaturated(earlierGrantCount, eventCount);
  }

  private static long addSaturated(long first, long second) {
    return first + Math.min(second, Long.MAX_VALUE - first);
  }

  /** Handles any number of missing events. */
  public static void skipEvents(Model model, NodeState node) {
    node.gap.captures.recordGap();
    forgetState(model, node);
  }

  /** Handles the one missing event that follows {@code node.sequence}. */
  public static void skipEvent(Model model, NodeState node) {
    if (node.phase == NodeState.Phase.SERVING) {
      SingleGapRules.skipEvent(model, node);
      return;
    }
    boolean recovering = node.phase == NodeState.Phase.RECOVERING;
    skipEvents(model, node);
    node.gap.onlyRecoveryMayBeHidden = recovering;
  }

  /** Makes unknown the log, votes, voters and applied index, which missing events may change. */
  static void forgetState(Model model, NodeState node) {
    model.complete = false;
    node.gap.onlyRecoveryMayBeHidden = false;
    if (node.phase == NodeState.Phase.RECOVERING) {
      node.phase = NodeState.Phase.UNKNOWN;
      HiddenTruncationRules.recordGap(node);
      Promises promises = new Promises(node.promises);
      promises.requestedVotes = null;
      node.gap.boundsBeforeGap = new GapState.Bounds(promises, node.log.tip);
    } else if (node.phase == NodeState.Phase.DOWN) {
      node.phase = NodeState.Phase.UNKNOWN;
    } else if (node.phase == NodeState.Phase.SERVING) {
      node.gap.restart = null;
      HiddenTruncationRules.recordGap(node);
      LeaderGapRules.recordGap(model, node);
    }
    node.forgetLog(model.history);
    node.configurationJustAppended = true;
    node.configuration = null;
    node.apply.indexKnown = false;
    node.apply.configurationIndex = 0;
    node.vote.commandMayBeForwarded = true;
    forgetVotes(node);
  }

  /** Makes unknown the node's votes, and the terms that it has entered or heard of. */
  static void forgetVotes(NodeState node) {
    node.promises.requestedVotes = null;
    node.vote.receivedTerm = Long.MAX_VALUE;
    node.log.highestIndexInEarlierTerms = Long.MAX_VALUE;
    node.gap.hiddenGrantTerm = Long.MAX_VALUE;
    node.gap.hiddenLeaderTerm = Long.MAX_VALUE;
    node.gap.steppedDown = false;
    node.vote.durable = null;
    node.gap.hiddenVoteBound = null;
    node.gap.voteGap = null;
  }

  /** Starts an incarnation whose disk has {@code origin}. */
  public static void startIncarnation(Model model, NodeState node, Event.DiskOrigin origin) {
    GapState.Bounds bounds = node.gap.boundsBeforeGap;
    if (bounds != null && node.gap.onlyRecoveryMayBeHidden) {
      // One event cannot both end a recovery and truncate the log.
      node.promises.requiredDurable = bounds.promises().requiredDurable;
      node.promises.acknowledged = bounds.promises().acknowledged;
    }
    DiskOriginRules.recordStart(model, node, origin);
    LifecycleRules.startIncarnation(model, node, origin);
    if (origin == Event.DiskOrigin.UNKNOWN && node.incarnation > 1) {
      // The node may have been rolled back without notice, so no lost promise can prove a
      // violation.
      model.complete = false;
      node.disk.heldBeforeLoss = null;
    }
    if (origin != Event.DiskOrigin.RETAINED) {
      node.gap.requiredBeforeGap = null;
    }
    node.gap.captures.clearCaptures();
    node.gap.claimedCommitIndex = 0;
    node.gap.horizon = null;
    node.gap.expiredHorizon = model.history.root;
    node.gap.boundsBeforeGap = null;
    node.gap.uncommittedTerm = null;
    node.gap.singleGap = null;
    node.gap.voteGap = null;
    node.gap.actionImplyingRecovery = null;
    node.gap.restart =
        model.complete
                || origin == Event.DiskOrigin.REPLACED
                || origin == Event.DiskOrigin.ROLLED_BACK
            ? null
            : new Restart(node.disk);
  }

  /** Runs before the rules check {@code event}, and restores the facts that it shows. */
  public static void prepareEvent(Model model, NodeState node, Event event) {
    if (!model.ordered) {
      HiddenQuorumRules.checkEvent(model, node, event);
    }
    if (event instanceof Event.Recovered recovered) {
      if (node.gap.boundsBeforeGap != null) {
        // An incarnation recovers once, so the gap hid no step of a serving node.
        node.promises = node.gap.boundsBeforeGap.promises();
        node.log.tip = node.gap.boundsBeforeGap.tip();
        node.gap.boundsBeforeGap = null;
      }
      RecoveredState state = recovered.state();
      VoteOriginCheck.recordRecovered(model, node, new Vote(state.term(), state.votedFor()));
    } else if (node.phase != NodeState.Phase.SERVING) {
      node.gap.onlyRecoveryMayBeHidden &= !(event instanceof Event.Claim);
    } else if (event instanceof Event.MessageSent && node.configuration == null) {
      // A missing event that only claimed another configuration would make this message illegal.
      node.configuration = node.gap.verifiedConfiguration;
    } else if (event instanceof Event.BecameLeader leader) {
      HiddenVoteRules.recordElectionEnd(model, node, leader.term());
    } else if (event instanceof Event.Committed committed) {
      LeaderGapRules.recordClaim(node, committed.index());
      if (!model.complete) {
        LeaderGapRules.checkUncommittedUse(model, node, event);
        CommitOriginCheck.recordCommit(model, node, committed.index());
      }
    } else if (!model.complete) {
      LeaderGapRules.checkUncommittedUse(model, node, event);
    }
  }

  /** Runs after the rules have accepted {@code event}. */
  public static void recordEvent(Model model, NodeState node, Event event) {
    if (!model.ordered) {
      HiddenQuorumRules.recordLeadership(node);
    }
    if (event instanceof Event.MessageSent sent) {
      recordSent(model, node, sent);
    } else if (event instanceof Event.MessageReceived received) {
      model.receiptCountsBySender[received.sender()]++;
      if (!model.complete) {
        recordReceived(model, node, received);
      }
    } else if (event instanceof Event.Recovered recovered) {
      recordRecovered(model, node, recovered.state());
    } else if (node.phase == NodeState.Phase.SERVING) {
      recordStateChange(model, node, event);
    }
  }

  private static void recordReceived(Model model, NodeState node, Event.MessageReceived received) {
    LostTailRules.recordReceived(node);
    GapExpiryRules.recordReceived(model, node, received);
    Message message = received.message();
    node.gap.termlessMessageReceived |= message.kind() == Message.Kind.OTHER && message.term() == 0;
    if (message.kind() == Message.Kind.APPEND_REQUEST || message.kind() == Message.Kind.HEARTBEAT) {
      HiddenVoteRules.recordElectionEnd(model, node, message.term());
    }
  }

  private static void recordSent(Model model, NodeState node, Event.MessageSent sent) {
    if (model.complete && !node.gap.seen) {
      return;
    }
    Message message = sent.message();
    if (message.kind() == Message.Kind.APPEND_REQUEST) {
      LeaderGapRules.recordAppendRequest(model, node, message);
    } else if (message.kind() == Message.Kind.VOTE_RESPONSE
        && message.success()
        && !model.complete
        && model.profile.durableVoteRequests()
        && sent.receiver() != node.id) {
      model.history.getTerm(message.term()).nonCandidates |= NodeSet.createSingleton(node.id);
    }
    if (!model.complete && node.disk.everReplaced) {
      DiskOriginRules.checkGrant(model, node, sent);
    }
    SingleGapRules.checkAcknowledgement(model, node, sent);
    SingleGapRules.recordSent(model, node, sent);
    HiddenTruncationRules.recordSent(model, node, sent);
    GapExpiryRules.recordSent(model, node, sent);
    LostTailRules.recordSent(model, node, sent);
  }

  private static void recordRecovered(Model model, NodeState node, RecoveredState state) {
    node.gap.seen = false;
    node.gap.lastAffectedIndex = 0;
    node.gap.hiddenGrantTerm = 0;
    node.gap.hiddenGrantCount = 0;
    HiddenVoteRules.recordStoredVote(node, new Vote(state.term(), state.votedFor()));
    node.gap.captures.limitCaptures(state.state().lastCommandIndex());
    DiskOriginRules.checkRecovered(model, node, state);
    HiddenTruncationRules.checkRecovered(model, node, state);
    LostTailRules.recordRecovery(model, node, state, Objects.requireNonNull(node.log.tip));
    if (node.gap.actionImplyingRecovery != null) {
      LifecycleRules.rejectEarlyAction(model, node, node.gap.actionImplyingRecovery);
    }
  }

  private static void recordStateChange(Model model, NodeState node, Event event) {
    HiddenTruncationRules.recordStateChange(node, event);
    if (event instanceof Event.EntryAppended appended) {
      SingleGapRules.recordAppend(model, node, appended);
    } else if (event instanceof Event.LogDurable durable) {
      SingleGapRules.recordDurable(model, node, durable);
    } else if (event instanceof Event.Committed committed) {
      LeaderGapRules.recordCommit(model, node, committed.index());
      GapExpiryRules.expireGaps(model, node);
    } else if (event instanceof Event.BecameLeader leader
        && !model.complete
        && node.disk.everReplaced) {
      DiskOriginRules.checkElection(model, node, leader.term());
    } else if (event instanceof Event.SteppedDown) {
      node.gap.steppedDown = true;
      SingleGapRules.recordStepDown(node);
    } else if (event instanceof Event.ConfigurationChanged) {
      node.gap.verifiedConfiguration = null;
    } else if (event instanceof Event.SnapshotRestored) {
      node.gap.captures.recordRestore();
    } else if (event instanceof Event.VoteDurable vote) {
      node.gap.voteGap = null;
      HiddenVoteRules.recordStoredVote(node, new Vote(vote.term(), vote.votedFor()));
      if (node.gap.hiddenGrantTerm == Long.MAX_VALUE && model.profile.durableVoteRequests()) {
        node.gap.hiddenGrantTerm = vote.term();
      }
    }
  }
}
