package io.crashpoint.target;

import java.util.concurrent.CompletionStage;

/**
 * One incarnation of a node. Any method may be called at any time, during recovery too; the library
 * decides what to refuse. Each call is made as a task of {@link
 * NodeEnvironment#getProtocolExecutor}.
 */
public interface TargetNode {
  /**
   * Hands over a payload that {@code sender} gave to {@link NodeEnvironment#sendMessage}. It may be
   * late or a duplicate.
   */
  void receiveMessage(int sender, Object payload);

  /**
   * Proposes {@code command}; {@code callback} succeeds, with the entry's index, when the library
   * reports it saved.
   */
  void proposeCommand(byte[] command, OperationCallback callback);

  /**
   * Starts a linearizable read; {@code callback} succeeds, with any index, when the state machine
   * may be read.
   */
  default void requestRead(OperationCallback callback) {
    callback.onFailure();
  }

  /**
   * Asks a leader to make progress towards the {@link io.crashpoint.trace.NodeSet} {@code voters}.
   * The request may be refused, or take only one single-server step: it is repeated until the
   * voters match.
   */
  default void changeVoters(long voters) {}

  /** Asks a leader to add {@code node} as a member without a vote. The request may be refused. */
  default void addLearner(int node) {}

  /** Asks a leader to remove the learner {@code node}. The request may be refused. */
  default void removeLearner(int node) {}

  /**
   * Asks for a snapshot of the applied state, followed by log compaction. The request may be
   * ignored.
   */
  default void requestSnapshot() {}

  /** Asks a leader to hand over to {@code successor}. The request may be ignored. */
  default void transferLeadership(int successor) {}

  /**
   * Stops the node as its operator would. The process exits when the result completes; until then,
   * its tasks run and it may crash. Required by {@link Capability#CLEAN_STOP}.
   */
  default CompletionStage<?> stopNode() {
    throw new UnsupportedOperationException("the adapter does not implement stopNode");
  }

  /** Releases native resources after a crash. It must not touch the data directory. */
  default void releaseResources() {}
}
