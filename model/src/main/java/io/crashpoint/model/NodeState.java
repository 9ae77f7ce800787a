package io.crashpoint.model;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The model's state of one node. A null field is one that a gap has made unknown. */
final class NodeState {
  /** Where an incarnation is in its life. */
  enum Phase {
    DOWN,
    RECOVERING,
    /** Recovering or serving: a gap may hide the end of recovery. */
    UNKNOWN,
    SERVING
  }

  /** A peer's first vote request of a term, and what this node owed when it arrived. */
  record VoteRequest(Message message, Entry owed) {}

  /** What a node's disk may return: its promises and the tip of its log. */
  record Bounds(Promises promises, @Nullable Entry tip) {}

  final int id;
  int incarnation;
  long sequence = -1;
  Phase phase = Phase.DOWN;

  Promises promises;

  /** The bounds before a gap in a recovery; they hold again if that recovery's end is observed. */
  @Nullable Bounds boundsBeforeGap;

  /** The action that implied the end of this incarnation's recovery, which a gap may hide. */
  @Nullable String actionImplyingRecovery;

  /** Whether the disk is as formatting left it. */
  boolean formatted = true;

  /** Whether the disk was replaced and no recovery has finished since. */
  boolean diskReplaced;

  /** What the node had acknowledged on disks that were replaced. */
  Entry lostAcknowledged;

  /** The node's commit point when a disk was last seen to be replaced. */
  Entry lostCommit;

  /** Whether any disk of the node may have been replaced. */
  boolean everReplaced;

  /** Set while the incarnation is known not to have acknowledged or voted. */
  LostTailRules.@Nullable Restart restart;

  /** For each peer, the last acknowledgement that this node received as its leader. */
  final @Nullable Message[] receivedAcknowledgements = new Message[NodeSet.MAX_NODE_COUNT];

  /** For each peer, the highest vote that a message received from it promises. */
  final @Nullable Vote[] receivedVotes = new Vote[NodeSet.MAX_NODE_COUNT];

  /** The highest term in a received message that may name a leader, in any incarnation. */
  long leaderMessageTerm;

  /** Whether the node may be unaware of the initial configuration. */
  boolean joining;

  /** The candidate that the node voted for in each term. */
  final Map<Long, Integer> votes = new HashMap<>();

  /** The same for disks that were replaced. */
  final Map<Long, Integer> lostVotes = new HashMap<>();

  /** The value of {@link History#definedCount} when this node's disk was last replaced. */
  long definedCountAtDiskLoss;

  /** An entry that the node held before its only disk loss; null after none or several. */
  @Nullable Entry heldBeforeDiskLoss;

  /** The highest term in which the incarnation was seen to act. */
  long term;

  /** The highest term in a received message; {@link Long#MAX_VALUE} if unknown. */
  long receivedTerm;

  /** The highest index that the log has reached, and its value when {@link #term} last rose. */
  long highestIndex;

  long highestIndexInEarlierTerms;

  @Nullable Vote durableVote;
  final @Nullable VoteRequest[] voteRequests = new VoteRequest[NodeSet.MAX_NODE_COUNT];

  /** For each peer, the highest term in which it was seen to request this node's vote. */
  final long[] requestedTerms = new long[NodeSet.MAX_NODE_COUNT];

  /** The nodes whose votes for this node arrived in {@link #grantTerm}. */
  long grants;

  long grantTerm;

  /** A gap may hide votes for this node in terms up to this one. */
  long hiddenGrantTerm;

  /** The term that the node is known to lead now. */
  @Nullable Term leadership;

  /** The term that the node won, while it is known to have committed no entry of that term. */
  @Nullable Term uncommittedTerm;

  /** The last index that each peer acknowledged to this leader. */
  final long[] matchIndexes = new long[NodeSet.MAX_NODE_COUNT];

  /** The last entry of the log in memory. */
  @Nullable Entry tip;

  /** The value of {@link #tip} before the latest gap. */
  Entry tipBeforeGap;

  /** The only missing event since the tip was known, until an observed event changes the log. */
  SingleGapRules.@Nullable Gap singleGap;

  /** The last index that a gap may have affected; 0 without a gap. */
  long gapIndex;

  /**
   * An upper bound of the part of the log that notices cover; meaningful while the tip is known.
   */
  Entry durable;

  boolean truncationPending;

  /** The earlier tips and incoming snapshots of this incarnation, which a late notice may name. */
  final List<Entry> heldHistories = new ArrayList<>();

  /** A lower bound of the commit point; exact if {@link #commitKnown}. */
  Entry commit;

  boolean commitKnown;

  /** The highest index in a {@code committed} event of this incarnation. */
  long claimedCommitIndex;

  Entry snapshot;

  /** The snapshot that the incarnation recovered from or installed last. */
  Entry adoptedSnapshot;

  /** The snapshot whose install has started and not finished. */
  @Nullable Entry install;

  /** The snapshot of the latest install, finished or not. */
  @Nullable Entry lastInstall;

  /** Whether memory may already reflect {@link #install}: the old log has not grown since. */
  boolean installMayBeAdopted;

  /** Whether the node has appended a configuration entry since its last message. */
  boolean configurationJustAppended;

  /** Whether the trace has a gap since recovery, which may hide an install or a truncation. */
  boolean gapSeen;

  /** The configuration that the library claims is in force. */
  @Nullable Configuration configuration;

  /** The claim that last matched the history, until an observed event may change either. */
  @Nullable Configuration verifiedConfiguration;

  /** Whether an event is missing since {@link #verifiedConfiguration} was set. */
  boolean eventMissingSinceVerified;

  /** The states that were captured for snapshots. */
  final Set<StateDigest> captures = new HashSet<>();

  /** A gap may hide the capture of a state whose last command is at or before this index. */
  long hiddenCaptureIndex = -1;

  /** The last command indexes of the states whose capture a single missing event may be. */
  final Set<Long> singleHiddenCaptureIndexes = new HashSet<>();

  /** The single gaps since {@link #appliedIndexKnown} held; 0 if more than those is unknown. */
  int singleGapCountSinceApplied;

  /** The value of {@link #hiddenCaptureIndex} before those gaps. */
  long hiddenCaptureIndexBeforeGaps;

  /** The index of the last command in the state machine; exact if {@link #appliedIndexKnown}. */
  long appliedIndex;

  boolean appliedIndexKnown;

  /** The last command index that a reply of this node has revealed. */
  long revealedIndex;

  /** For each pending read, the last command index that it must include. */
  final Map<Long, Long> readBounds = new HashMap<>();

  /** Whether the node was seen to store a vote, campaign, vote, lead or acknowledge. */
  boolean participated;

  long eventCount;
  long missingEventCount;
  int lostTailCount;
  int recoveryCount;

  NodeState(int id, Entry root, boolean joining) {
    this.id = id;
    this.joining = joining;
    promises = new Promises(root);
    lostAcknowledged = root;
    lostCommit = root;
    tip = root;
    tipBeforeGap = root;
    durable = root;
    commit = root;
    snapshot = root;
    adoptedSnapshot = root;
  }

  void raiseTerm(long newTerm) {
    participated = true;
    if (newTerm > term) {
      term = newTerm;
      endLeadership();
      highestIndexInEarlierTerms = tip == null ? Long.MAX_VALUE : highestIndex;
    }
  }

  /** Records an observed event after which the node commits nothing as a leader. */
  void endLeadership() {
    if (leadership != null && commitKnown) {
      leadership.finalCommitIndex = commit.index;
    }
    leadership = null;
  }

  /**
   * Moves the tip. After a gap, any notice or acknowledgement through {@code hiddenThrough} may be
   * hidden.
   */
  void setTip(Entry newTip, Entry hiddenThrough) {
    if (tip == null) {
      durable = hiddenThrough;
      gapIndex = hiddenThrough.index;
    }
    tip = newTip;
    highestIndex = Math.max(highestIndex, newTip.index);
  }

  /** Records a history beside the log that a notice may name and a recovery may return. */
  void addHistory(@Nullable Entry history) {
    verifiedConfiguration = null;
    singleGap = null;
    promises.addHistory(history);
    if (history != null) {
      heldHistories.add(history);
    }
  }

  /** Returns whether this incarnation may have held {@code entry}. */
  boolean mayHaveHeld(Entry entry) {
    return gapSeen
        || tip == null
        || !entry.isMissingFrom(tip)
        || heldHistories.stream().anyMatch(entry::isPrefixOf);
  }

  /** Returns the entry at {@code index} of the log or of the snapshot being installed, if known. */
  @Nullable Entry findEntry(long index) {
    boolean inLog = tip != null && index <= tip.index && !installMayBeAdopted;
    Entry last = install != null && index <= install.index && !inLog ? install : tip;
    return last == null ? null : last.findAncestor(index);
  }

  /** Makes unknown everything that unobserved events may have changed. */
  void forgetState(History history) {
    if (phase == Phase.RECOVERING) {
      phase = Phase.UNKNOWN;
      boundsBeforeGap = new Bounds(new Promises(promises), tip);
      boundsBeforeGap.promises().requestedVotes = null;
    } else if (phase == Phase.DOWN) {
      phase = Phase.UNKNOWN;
    } else if (phase == Phase.SERVING) {
      restart = null;
    }
    forgetLog(history);
    configurationJustAppended = true;
    promises.requestedVotes = null;
    receivedTerm = Long.MAX_VALUE;
    highestIndexInEarlierTerms = Long.MAX_VALUE;
    hiddenGrantTerm = Long.MAX_VALUE;
    durableVote = null;
    configuration = null;
    appliedIndexKnown = false;
    singleGapCountSinceApplied = 0;
    hiddenCaptureIndex = Long.MAX_VALUE;
  }

  /** Makes the log unknown, also after an observed change whose result is unknown. */
  void forgetLog(History history) {
    verifiedConfiguration = null;
    uncommittedTerm = null;
    singleGap = null;
    promises.weakenForGap(history, phase == Phase.SERVING ? commit : history.root);
    highestIndex = Long.MAX_VALUE;
    leadership = null;
    tipBeforeGap = tip == null ? tipBeforeGap : tip;
    tip = null;
    commitKnown = false;
    install = null;
    gapSeen = true;
  }
}
