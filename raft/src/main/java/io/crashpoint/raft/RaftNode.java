package io.crashpoint.raft;

import io.crashpoint.raft.internal.protocol.DefaultRaftNode;
import io.crashpoint.raft.internal.storage.OfflineStorage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One member of a Raft group. Every method is thread-safe and returns at once. Futures complete on
 * the protocol executor, or fail there with a {@link RaftException}, so their callbacks must not
 * block.
 */
public interface RaftNode {
  /** The node id that stands for no leader or no vote. */
  int NO_NODE = -1;

  /** The id of a group whose host names none. Two such groups cannot tell each other apart. */
  UUID NO_CLUSTER_ID = new UUID(0, 0);

  /**
   * Creates the storage of a node that has never been a member: an initial voter, or a spare if
   * {@code initialVoters} does not contain it. Never call it for a node that lost its disk. An
   * interrupted call can be repeated.
   *
   * @param clusterId drawn at random once for the group, and kept outside the data directories
   * @param initialVoters the configuration at index 0, with one voter or at least three; the same
   *     on every node, whenever it joins
   * @throws IOException also if the directory holds other files of a node than this call writes
   */
  static void formatStorage(UUID clusterId, int nodeId, Path dataDirectory, NodeSet initialVoters)
      throws IOException {
    if (clusterId.equals(NO_CLUSTER_ID)) {
      throw new IllegalArgumentException("clusterId is " + clusterId + ", expected a random id");
    }
    OfflineStorage.formatStorage(clusterId, nodeId, dataDirectory, initialVoters);
  }

  /** Creates the storage of a node of a group with {@link #NO_CLUSTER_ID}. */
  static void formatStorage(int nodeId, Path dataDirectory, NodeSet initialVoters)
      throws IOException {
    OfflineStorage.formatStorage(NO_CLUSTER_ID, nodeId, dataDirectory, initialVoters);
  }

  /**
   * Starts recovery and returns. A directory that is not formatted means a lost disk: the node
   * abstains until it has caught up. The node fails if another one is using the directory, or if
   * the directory has another {@code clusterId}. It ignores the messages of other clusters.
   */
  static RaftNode startNode(
      UUID clusterId,
      int nodeId,
      Path dataDirectory,
      RaftSettings settings,
      RaftEnvironment environment,
      StateMachine stateMachine,
      RaftListener listener) {
    return DefaultRaftNode.startNode(
        clusterId, nodeId, dataDirectory, settings, environment, stateMachine, listener);
  }

  /** Starts a node of a group with {@link #NO_CLUSTER_ID}. */
  static RaftNode startNode(
      int nodeId,
      Path dataDirectory,
      RaftSettings settings,
      RaftEnvironment environment,
      StateMachine stateMachine,
      RaftListener listener) {
    return startNode(
        NO_CLUSTER_ID, nodeId, dataDirectory, settings, environment, stateMachine, listener);
  }

  /** Hands over a message from a peer. */
  void receiveMessage(Message message);

  /** Replicates {@code command} and completes with the state machine's result. Leader only. */
  CompletableFuture<byte[]> proposeCommand(byte[] command);

  /** Runs a linearizable read, which writes nothing to the log. Leader only. */
  CompletableFuture<byte[]> executeQuery(byte[] query);

  /**
   * Adds the new voters as learners, waits until they have caught up, then commits the joint and
   * the final configuration. Leader only, one membership change at a time. It is abandoned once the
   * new voters have made no progress for {@code catchUpTimeoutMillis}.
   *
   * <p>A change needs at least three {@code voters}. A group of one voter keeps that voter for
   * life.
   */
  CompletableFuture<Configuration> changeVoters(NodeSet voters);

  /** Adds a learner. Leader only. */
  CompletableFuture<Configuration> addLearner(int nodeId);

  /** Removes a learner. Leader only. */
  CompletableFuture<Configuration> removeLearner(int nodeId);

  /** Completes with a durable snapshot that covers everything committed at this node so far. */
  CompletableFuture<SnapshotMetadata> takeSnapshot();

  /**
   * Completes with a backup that holds every command that was committed before this call. Leader
   * only. Pass the stream to {@code Backups.saveBackup}, or send it to where that runs. Reading it
   * blocks on storage, so the protocol executor must not. The caller closes it.
   */
  CompletableFuture<InputStream> openBackup();

  /** Brings voter {@code nodeId} up to date and completes once this node has stepped down. */
  CompletableFuture<Void> transferLeadership(int nodeId);

  /**
   * Reports that a resource of the host, which clients need from a leader, has made no progress for
   * {@code stalledMillis}. Repeat the call while that lasts. A leader treats it like a stall of its
   * own disk, and transfers its leadership. Any other node ignores it.
   */
  void reportStall(long stalledMillis);

  /** Starts an election without waiting for the election timeout, if this node may campaign. */
  void startElection();

  CompletableFuture<NodeStatus> getStatus();

  /** Stops the node without flushing anything; completes when its files are closed. */
  CompletableFuture<Void> stopNode();
}
