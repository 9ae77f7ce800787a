package io.crashpoint.server.node;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.targets.raft.ObservingListener;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Also logs how the node counts in quorums, which a trace does not record. */
final class StorageLoggingListener extends ObservingListener {
  private static final Logger LOG = LoggerFactory.getLogger(StorageLoggingListener.class);

  private @Nullable UUID lastLoggedClusterId;
  private List<NodeSet> lastLoggedVoters = List.of();

  StorageLoggingListener(NodeObserver observer, KeyValueStateMachine stateMachine) {
    super(observer, stateMachine);
  }

  @Override
  public void onCatchUpStarted() {
    LOG.warn(
        "a peer proved that the directory is an older copy; this node is lost until it catches up");
  }

  @Override
  public void onStorageConfirmed() {

    LOG.info("storage is confirmed; this node counts in majorities");
  }

  @Override
  public void onForeignMessage(UUID clusterId, int senderId) {
    if (!clusterId.equals(lastLoggedClusterId)) {
      lastLoggedClusterId = clusterId;
      LOG.warn(
          "ignoring node {}: it has this peer-key, but the cluster_id {}",
          NodeNames.formatName(senderId),
          clusterId);
    }
  }

  @Override
  public void onQuorumIncomplete(NodeSet unconfirmedVoters, NodeSet missingVoters) {
    List<NodeSet> voters = List.of(unconfirmedVoters, missingVoters);
    if (!voters.equals(lastLoggedVoters)) {
      lastLoggedVoters = voters;
      LOG.warn(
          "waiting for more voters: the storage of {} is not confirmed since their start and may be"
              + " an older copy, so a bare majority cannot elect a leader. Start or reconnect {}."
              + " If a machine cannot return, start its node elsewhere with no directory",
          NodeNames.formatNames(unconfirmedVoters),
          NodeNames.formatNames(missingVoters));
    }
  }
}
