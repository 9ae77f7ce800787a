package io.crashpoint.raft.internal.protocol;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.NodeSet;

/** One round of pre-votes (9.6) or votes (3.4). */
final class Campaign {
  private final Replica replica;
  private final boolean preVote;
  private NodeSet supporters;

  Campaign(Replica replica, boolean preVote) {
    this.replica = replica;
    this.preVote = preVote;
    supporters = NodeSet.of(replica.getNodeId());
  }

  boolean isPreVote() {
    return preVote;
  }

  void requestVotes(boolean leadershipTransfer) {
    RaftLog log = replica.log();
    Message.Body request =
        new Message.VoteRequest(preVote, leadershipTransfer, log.getLastIndex(), log.getLastTerm());
    Configuration configuration = log.getConfiguration();
    for (int voterId : configuration.voters().withAll(configuration.outgoingVoters()).toArray()) {
      if (voterId != replica.getNodeId()) {
        replica.outbox().sendMessage(voterId, request);
      }
    }
  }

  void recordResponse(int voterId, Message.VoteResponse response) {
    if (response.granted() && response.preVote() == preVote) {
      supporters = supporters.withAll(NodeSet.of(voterId));
    }
  }

  /** The candidate's own vote counts only once it is durable, or it could win one term twice. */
  boolean isWon() {
    return replica.hardState().isDurable()
        && Quorum.computeAgreedValue(
                replica.log().getConfiguration(), voterId -> supporters.contains(voterId) ? 1 : 0)
            == 1;
  }
}
