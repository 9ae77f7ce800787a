package io.crashpoint.server.node;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.targets.raft.ObservingListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Also logs how the node counts in quorums, which a trace does not record. */
final class StorageLoggingListener extends ObservingListener {
  private static final Logger LOG = LoggerFactory.getLogger(StorageLoggingListener.class);

  private final CopyDetector copyDetector;
  private List<NodeSet> lastLoggedVoters = List.of();

  StorageLoggingListener(
      NodeObserver observer, KeyValueStateMachine stateMachine, CopyDetector copyDetector) {
    super(observer, stateMachine);
    this.copyDetector = copyDetector;
  }

  @Override
  public void onCatchUpStarted() {
    LOG.warn(
        "the data directory may be an older copy; this node is lost until it catches up. If a"
            + " majority of the voters is lost, start those nodes once with --restored"
            + " --trust-disk, which loses the writes that their directories lack");
  }

  @Override
  public void onStorageConfirmed() {
    // This blocks once after a restore. A later write would let a confirmed node restart as lost.
    try {
      copyDetector.confirmStorage();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    LOG.info("storage is confirmed; this node counts in majorities");
  }

  @Override
  public void onQuorumIncomplete(NodeSet unconfirmedVoters, NodeSet missingVoters) {
    List<NodeSet> voters = List.of(unconfirmedVoters, missingVoters);
    if (!voters.equals(lastLoggedVoters)) {
      lastLoggedVoters = voters;
      LOG.warn(
          "waiting for more voters: the storage of {} is not confirmed since their start and may be"
              + " an older copy, so a bare majority cannot elect a leader. Start or reconnect {}."
              + " If that is impossible, restart the unconfirmed nodes once with --trust-disk",
          NodeNames.formatNames(unconfirmedVoters),
          NodeNames.formatNames(missingVoters));
    }
  }
}
