package io.crashpoint.model.state;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.StateDigest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the gaps in a node's trace may hide, and the facts that are kept only to bound them. The
 * package {@code partial} maintains the fields. A rule uses only the methods: it asks what may be
 * hidden, and reports what it has observed.
 */
public final class GapState {
  /** What a node's disk may return: its promises and the tip of its log. */
  public record Bounds(Promises promises, @Nullable Entry tip) {}

  /** A missing event, and the durable vote before it. */
  public record VoteGap(long sequence, Vote previous) {}

  /**
   * What the node must keep if a disk of unknown origin is its own; null after the next recovery.
   */
  public @Nullable Promises promisesIfRetained;

  /**
   * What the node had to keep before the gaps that hide its log, or has acknowledged since; null
   * once a change of it is observed.
   */
  public @Nullable Entry requiredBeforeGap;

  /** The node's term when {@link #requiredBeforeGap} was set. */
  public long termBeforeGap;

  public final HiddenCaptures captures = new HiddenCaptures();

  /** Whether an unexpired gap since the recovery may hide an install or a truncation. */
  public boolean seen;

  /** A leader's last entry at some time after the latest gap; null if none is known. */
  public @Nullable Entry horizon;

  /** The {@link #horizon} of this incarnation's expired gaps; the root if there are none. */
  public Entry expiredHorizon;

  /**
   * For each peer, the last entry that this leader put in {@link History#leaderTipsByMessageId}.
   */
  public final @Nullable Entry[] sampledTips = new Entry[NodeSet.MAX_NODE_COUNT];

  /** Whether the recovery may have returned applied voters from above the commit index. */
  public boolean votersMayExceedCommit;

  /** The last index that a gap may have affected; 0 without a gap. */
  public long lastAffectedIndex;

  /** The value of {@link LogState#tip} before the latest gap. */
  public Entry tipBeforeGap;

  /** The only missing event since the tip was known, until an observed event changes the log. */
  public @Nullable SingleGap singleGap;

  /** Whether no notice follows {@link #singleGap}, and no unexpired gap precedes it. */
  public boolean onlyGapMayBeNotice;

  /**
   * A prefix of the history that {@link #singleGap} added; null if an unexpired gap precedes it.
   */
  public @Nullable Entry addedHistory;

  /** The only missing event since the durable vote was known, until the next one is observed. */
  public @Nullable VoteGap voteGap;

  /** The bounds before a gap in a recovery; they hold again if that recovery's end is observed. */
  public @Nullable Bounds boundsBeforeGap;

  /**
   * Whether only one event is missing since {@link #boundsBeforeGap} was set, and no claim follows.
   */
  public boolean onlyRecoveryMayBeHidden;

  /** The action that implied the end of this incarnation's recovery, which a gap may hide. */
  public @Nullable SubCase actionImplyingRecovery;

  /** Set while the incarnation is known not to have acknowledged or voted. */
  public @Nullable Restart restart;

  /** Whether the node has stepped down since its latest gap, so that any leadership is observed. */
  public boolean steppedDown;

  /** Whether the node received a message of kind {@code other} that names no term. */
  public boolean termlessMessageReceived;

  /** The gaps of all incarnations may hide a leader, or its messages, in terms up to this one. */
  public long hiddenLeaderTerm;

  /** A gap may hide votes for this node in terms up to this one. */
  public long hiddenGrantTerm;

  /** The number of missing events that may be such votes. */
  public long hiddenGrantCount;

  /** A vote that covers every vote which the node sent in a gap; null if none is known. */
  public @Nullable Vote hiddenVoteBound;

  /** The term that the node won, while it is known to have committed no entry of that term. */
  public @Nullable Term uncommittedTerm;

  /** The highest index in a {@code committed} event of this incarnation. */
  public long claimedCommitIndex;

  /** The claim that last matched the history, until an observed event may change either. */
  public @Nullable Configuration verifiedConfiguration;

  /** Whether an event is missing since {@link #verifiedConfiguration} was set. */
  public boolean eventMissingSinceVerified;

  /** Whether a quorum of the node is undecided because no node recorded an entry before it. */
  private boolean quorumUndecided;

  public final QuorumEvidence quorum = new QuorumEvidence();

  GapState(Entry root) {
    tipBeforeGap = root;
    expiredHorizon = root;
  }

  /** Returns whether a gap that has not expired may hide an append, install or truncation. */
  public boolean mayHideLogChange() {
    return seen;
  }

  /**
   * Returns whether an expired gap may hide an append in {@code term}, which is older than its
   * horizon.
   */
  public boolean mayHideOldAppend(long term) {
    return term < expiredHorizon.term.number;
  }

  /** Returns whether a gap may hide the acknowledgements that commit {@code index}. */
  public boolean mayHideQuorum(long index) {
    return index <= lastAffectedIndex;
  }

  /** Returns whether a gap may hide the node's election in {@code term}. */
  public boolean mayHideElection(long term) {
    return seen || term <= expiredHorizon.term.number;
  }

  /** Returns the most votes for the node in {@code term} that its gaps can hide. */
  public long countHiddenGrants(long term) {
    return term > hiddenGrantTerm ? 0 : hiddenGrantCount;
  }

  /** Returns whether a gap may hide a capture of {@code state}. */
  public boolean mayHideCapture(StateDigest state) {
    return captures.mayInclude(state);
  }

  /** Returns whether a disk that counts as replaced may be the node's own. */
  public boolean mayBeRetainedDisk() {
    return promisesIfRetained != null;
  }

  public boolean mayVotersExceedCommit() {
    return votersMayExceedCommit;
  }

  /** Returns whether the node won {@code term}, and is known to have committed no entry of it. */
  public boolean hasNoCommitIn(Term term) {
    return uncommittedTerm == term;
  }

  public boolean isQuorumUndecided() {
    return quorumUndecided;
  }

  /** Returns the tip of the node's {@code log}, or its tip before the gap that hides it. */
  public Entry getLastKnownTip(LogState log) {
    return Objects.requireNonNullElse(log.tip, tipBeforeGap);
  }

  public void recordUndecidedQuorum() {
    quorumUndecided = true;
  }

  public void recordElection(Term term) {
    uncommittedTerm = term;
  }

  /** Records a vote, acknowledgement or reply before the end of the recovery. */
  public void recordActionInRecovery() {
    restart = null;
  }

  /** {@code committed} says whether the recovered voters are those at the recovered commit. */
  public void recordRecoveredVoters(boolean committed) {
    votersMayExceedCommit = !committed;
  }

  /** Records an append or install that may change the newest configuration. */
  public void recordConfigurationChange() {
    verifiedConfiguration = null;
  }

  public void recordTruncation(long lastKeptIndex) {
    lastAffectedIndex = Math.min(lastAffectedIndex, lastKeptIndex);
  }

  public void recordApply(History history, long previousIndex, long index) {
    captures.recordApply(history, previousIndex, index);
  }

  /** Records that {@code configuration} is the newest one of the node's history. */
  public void recordVerified(Configuration configuration) {
    verifiedConfiguration = configuration;
    eventMissingSinceVerified = false;
  }
}
