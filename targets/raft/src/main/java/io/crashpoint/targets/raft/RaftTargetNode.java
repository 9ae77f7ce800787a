package io.crashpoint.targets.raft;

import io.crashpoint.raft.Message;
import io.crashpoint.raft.RaftException;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import java.util.concurrent.CompletionStage;

/** Forwards the harness's calls to a {@link RaftNode}. */
final class RaftTargetNode implements TargetNode {
  private static final byte[] EMPTY_QUERY = new byte[0];

  private final RaftNode node;
  private final NodeObserver observer;

  RaftTargetNode(RaftNode node, NodeObserver observer) {
    this.observer = observer;
    this.node = node;
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    node.receiveMessage((Message) payload);
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    CompletionStage<Long> index =
        node.proposeCommand(command).thenApply(KeyValueAdapter::getResultIndex);
    observer.reportRequest(
        "proposeCommand",
        index.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                callback.onSuccess(value);
              } else if (failure.getCause() instanceof RaftException cause
                  && cause.getReason() != RaftException.Reason.OUTCOME_UNKNOWN) {
                callback.onRefusal();
              } else {
                callback.onFailure();
              }
            }));
  }

  @Override
  public void requestRead(OperationCallback callback) {
    CompletionStage<Long> outcome = node.executeQuery(EMPTY_QUERY).thenApply(value -> 0L);
    observer.reportRequest("executeQuery", outcome);
    callback.reportOutcome(outcome);
  }

  @Override
  public void changeVoters(long voters) {
    observer.reportRequest(
        "changeVoters",
        node.changeVoters(TraceConversions.toNodeSet(voters))
            .thenRun(() -> observer.reportVoterChange(voters)));
  }

  @Override
  public void addLearner(int learner) {
    observer.reportRequest("addLearner", node.addLearner(learner));
  }

  @Override
  public void removeLearner(int learner) {
    observer.reportRequest("removeLearner", node.removeLearner(learner));
  }

  @Override
  public void requestSnapshot() {
    observer.reportRequest("takeSnapshot", node.takeSnapshot());
  }

  @Override
  public void transferLeadership(int successor) {
    observer.reportRequest("transferLeadership", node.transferLeadership(successor));
  }

  @Override
  public CompletionStage<?> stopNode() {
    return node.stopNode();
  }
}
