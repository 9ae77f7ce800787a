package io.crashpoint.targets.raft;

import io.crashpoint.raft.Message;
import io.crashpoint.raft.RaftException;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import java.io.InputStream;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Forwards the harness's calls to a {@link RaftNode}. */
final class RaftTargetNode implements TargetNode {

  private final RaftNode node;
  private final ObservingListener raftListener;
  private final NodeObserver observer;

  RaftTargetNode(RaftNode node, ObservingListener raftListener, NodeObserver observer) {
    this.raftListener = raftListener;
    this.observer = observer;
    this.node = node;
  }

  @Override
  public void receiveMessage(int sender, Object payload) {
    node.receiveMessage((Message) payload);
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    reportRequest(
        "proposeCommand",
        node.proposeCommand(command),
        (result, failure) -> {
          if (result != null && result.length >= Long.BYTES) {
            callback.onSuccess(KeyValueAdapter.getResultIndex(result));
          } else if (isRefusal(failure)) {
            callback.onRefusal();
          } else {
            callback.onFailure();
          }
        });
  }

  private static boolean isRefusal(@Nullable Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof RaftException cause
        && cause.getReason() != RaftException.Reason.OUTCOME_UNKNOWN;
  }

  /**
   * Uses {@code handle}, the only stage that wraps no failure in an exception with a stack trace.
   */
  private <T> void reportRequest(
      String name,
      CompletionStage<T> outcome,
      BiConsumer<@Nullable T, @Nullable Throwable> listener) {
    observer.reportRequest(
        name,
        outcome.handle(
            (result, failure) -> {
              listener.accept(result, failure);
              return null;
            }));
  }

  @Override
  public void requestRead(OperationCallback callback) {
    reportRequest(
        "executeQuery",
        node.executeQuery(KeyValueAdapter.STATE_QUERY.clone()),
        (result, failure) -> {
          if (result != null) {
            callback.onQueryResult(result);
          } else {
            callback.onFailure();
          }
        });
  }

  @Override
  public void changeVoters(long voters) {
    reportRequest(
        "changeVoters",
        node.changeVoters(TraceConversions.toNodeSet(voters)),
        (configuration, failure) -> {
          if (failure == null) {
            observer.reportVoterChange(voters);
          }
        });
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
    Runnable onSuccess = raftListener.createSnapshotCallback();
    reportRequest(
        "takeSnapshot",
        node.takeSnapshot(),
        (metadata, failure) -> {
          if (failure == null) {
            onSuccess.run();
          }
        });
  }

  @Override
  public void transferLeadership(int successor) {
    observer.reportRequest("transferLeadership", node.transferLeadership(successor));
  }

  @Override
  public CompletionStage<InputStream> openBackup() {
    CompletionStage<InputStream> backup = node.openBackup();
    observer.reportRequest("openBackup", backup);
    return backup;
  }

  @Override
  public CompletionStage<?> stopNode() {
    return node.stopNode();
  }
}
