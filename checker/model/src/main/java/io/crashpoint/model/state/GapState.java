package io.crashpoint.model.state;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import org.jspecify.annotations.Nullable;

/** What the gaps in a node's trace may hide, and the facts that are kept only to bound them. */
public final class GapState {
  /** What a node's disk may return: its promises and the tip of its log. */
  public record Bounds(Promises promises, @Nullable Entry tip) {}

  /** A missing event, and the durable vote before it. */
  public record VoteGap(long sequence, Vote previous) {}

  /** What the node owes if a disk of unknown origin is its own; null after the next recovery. */
  public @Nullable Promises promisesIfRetained;

  /**
   * What the node owed before the gaps that hide its log, or has acknowledged since; null once a
   * change of it is observed.
   */
  public @Nullable Entry owedBeforeGap;

  /** The node's term when {@link #owedBeforeGap} was set. */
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
  public boolean quorumUndecided;

  public final QuorumEvidence quorum = new QuorumEvidence();

  GapState(Entry root) {
    tipBeforeGap = root;
    expiredHorizon = root;
  }

  /** Records that {@code configuration} is the newest one of the node's history. */
  public void recordVerified(Configuration configuration) {
    verifiedConfiguration = configuration;
    eventMissingSinceVerified = false;
  }
}
