package io.crashpoint.model.state;

import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One term: its leader, and the branch of the history tree that the leader appended. */
public final class Term {
  public final long number;
  public final EntryTable entries = new EntryTable();

  /** The last entry of the leader's log at its election; null while unknown. */
  public @Nullable Entry base;

  /** The lowest index known to hold an entry of this term. */
  public long firstIndex = Long.MAX_VALUE;

  /** The entries of this term through this index are saved. */
  public long savedIndex = -1;

  /** The nodes that granted their vote to a peer, and so were no candidates on that disk. */
  public long nonCandidates;

  /** The nodes whose votes the leader is known to have held at its election, itself included. */
  public long electors;

  /** Whether the leader may have needed its own vote for a majority. */
  public boolean ownVoteMayCount = true;

  /** Where a coordinator appoints the leader: the votes that each coordinator holds. */
  public final Map<Integer, Long> votersByCoordinator = new HashMap<>();

  /** Where a coordinator appoints the leader: the nodes to which a vote was sent. */
  public long coordinators;

  /** Where a coordinator appoints the leader: the first vote that each node sent. */
  public final Map<Integer, Message> votesByVoter = new HashMap<>();

  /**
   * In an incomplete trace: the only node for which a voter can have voted before the election, or
   * {@link NodeSet#NO_NODE}. A voter is absent if a gap may hide its vote.
   */
  public final Map<Integer, Integer> candidatesByVoter = new HashMap<>();

  /** In a complete trace: the nodes that each candidate may have had in a voter set of two. */
  public final Map<Integer, Long> pairedVotersByCandidate = new HashMap<>();

  /** In an incomplete trace: the nodes of which no event before the election is missing. */
  public long gapFreeNodes;

  public int leader = NodeSet.NO_NODE;
  public int leaderIncarnation;
  public long leaderSequence;

  /** In an unordered trace: the last sequence number at which the leader is known to lead. */
  public long lastLeaderSequence;

  /** The last entry that this term's leader is known to have committed. */
  public @Nullable Entry committed;

  /** The leader's commit index when its leadership ended; {@link Long#MAX_VALUE} if unknown. */
  public long finalCommitIndex = Long.MAX_VALUE;

  /** The leader's last index at that time; {@link Long#MAX_VALUE} if unknown. */
  public long finalLastIndex = Long.MAX_VALUE;

  /** The leader's commit index at the end of its file, if nothing after that affects the trace. */
  private long maxCommitIndex = Long.MAX_VALUE;

  /** The leader's last index at that time. */
  private long maxLastIndex = Long.MAX_VALUE;

  public Term(long number) {
    this.number = number;
  }

  /** Records that the leadership may continue after its recorded end. */
  public void clearFinalIndexes() {
    finalCommitIndex = maxCommitIndex;
    finalLastIndex = maxLastIndex;
  }

  /** Keeps the final indexes as upper bounds for all later passes. */
  public void retainFinalIndexes() {
    maxCommitIndex = finalCommitIndex;
    maxLastIndex = finalLastIndex;
  }

  public void addVoter(int coordinator, int voter) {
    votersByCoordinator.merge(
        coordinator, NodeSet.createSingleton(voter), (first, second) -> first | second);
  }

  /** Returns the nodes that can have voted for {@code candidate} before the election. */
  public long getPossibleVoters(int candidate) {
    long voters = -1;
    for (Map.Entry<Integer, Integer> vote : candidatesByVoter.entrySet()) {
      if (vote.getValue() != candidate) {
        voters &= ~NodeSet.createSingleton(vote.getKey());
      }
    }
    return voters | NodeSet.createSingleton(candidate);
  }

  public @Nullable Entry findEntry(long index) {
    return entries.findEntry(index);
  }

  /** Returns this term's entry at {@code index}, which the caller knows to exist. */
  public Entry getEntry(long index) {
    Entry entry = findEntry(index);
    if (entry == null) {
      entry = new Entry(this, index);
      entries.addEntry(entry);
      firstIndex = Math.min(firstIndex, index);
    }
    return entry;
  }

  /** Returns whether the leader's log is known to include {@code entry}. */
  public boolean isInLeaderLog(Entry entry) {
    return entry.term == this || (base != null && entry.isPrefixOf(base));
  }
}
