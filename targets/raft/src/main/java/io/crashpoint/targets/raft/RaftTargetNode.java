package io.crashpoint.targets.raft;

import io.crashpoint.raft.Message;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import java.util.concurrent.CompletionStage;

/** Forwards the harness's calls to a {@link RaftNode}. */
final class RaftTargetNode implements TargetNode {
  private static final byte[] EMPTY_QUERY = new byte[0];

  private final RaftNode node;

  RaftTargetNode(RaftNode node) {
    this.node = node;
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    node.receiveMessage((Message) payload);
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    callback.reportOutcome(node.proposeCommand(command).thenApply(KeyValueAdapter::getResultIndex));
  }

  @Override
  public void requestRead(OperationCallback callback) {
    callback.reportOutcome(node.executeQuery(EMPTY_QUERY).thenApply(value -> 0L));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The harness watches the claims and repeats.
  public void changeVoters(long voters) {
    node.changeVoters(TraceConversions.toNodeSet(voters));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The request may be ignored.
  public void requestSnapshot() {
    node.takeSnapshot();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The request may be ignored.
  public void transferLeadership(int successor) {
    node.transferLeadership(successor);
  }

  @Override
  public CompletionStage<?> stopNode() {
    return node.stopNode();
  }
}
