package io.crashpoint.ledger.replica;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftListener;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.Role;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes the state of a Raft node to other threads, and logs its changes. */
final class ReplicaListener implements RaftListener {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaListener.class);

  final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  volatile Leadership leadership = new Leadership(RaftNode.NO_NODE, new CompletableFuture<>());
  volatile boolean confirmed;
  private NodeSet loggedMissingVoters = NodeSet.EMPTY;

  @Override
  public void onRoleChanged(Role role, long term, int leaderId) {
    Leadership previous = leadership;
    leadership = new Leadership(leaderId, new CompletableFuture<>());
    previous.end().complete(null);
    if (leaderId != RaftNode.NO_NODE) {
      loggedMissingVoters = NodeSet.EMPTY;
      LOG.info("replica {} leads term {}", leaderId, term);
    }
  }

  @Override
  public void onCatchUpStarted() {
    confirmed = false;
    LOG.warn("this replica's directory is an older copy; it does not vote until it has caught up");
  }

  @Override
  public void onStorageConfirmed() {
    confirmed = true;
  }

  @Override
  public void onQuorumIncomplete(NodeSet unconfirmedVoters, NodeSet missingVoters) {
    if (!missingVoters.equals(loggedMissingVoters)) {
      loggedMissingVoters = missingVoters;
      LOG.warn(
          "waiting for the replicas {}, because {} restarted and may have older disks. If a machine cannot return, start its replica elsewhere with an empty directory",
          missingVoters,
          unconfirmedVoters);
    }
  }

  @Override
  public void onFailure(Exception cause) {
    failure.complete(cause);
  }
}
