package io.crashpoint.targets.raft;

import io.crashpoint.raft.Message;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import java.util.concurrent.CompletableFuture;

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
    reportOutcome(
        node.proposeCommand(command).thenApply(KeyValueAdapter::getResultIndex), callback);
  }

  @Override
  public void requestRead(OperationCallback callback) {
    reportOutcome(node.executeQuery(EMPTY_QUERY).thenApply(value -> 0L), callback);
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

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the callback.
  private static void reportOutcome(CompletableFuture<Long> index, OperationCallback callback) {
    index.handle(
        (value, failure) -> {
          if (failure == null) {
            callback.onSuccess(value);
          } else {
            callback.onFailure();
          }
          return null;
        });
  }
}
