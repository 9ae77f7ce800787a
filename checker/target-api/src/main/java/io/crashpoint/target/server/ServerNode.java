package io.crashpoint.target.server;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.OperationCallback;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.RecoveredState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** One incarnation of the server of a {@link ServerTarget}. Only client processes call it. */
final class ServerNode implements TargetNode {
  private AutoCloseable server = () -> {};

  ServerNode(ServerTarget target, NodeEnvironment environment) {
    try {
      server = target.startServer(environment);
      environment.getObserver().reportRecovered(RecoveredState.UNREPORTED);
    } catch (Exception exception) {
      environment.getObserver().reportFailure(exception);
    }
  }

  @Override
  public void proposeCommand(byte[] command, OperationCallback callback) {
    callback.onFailure();
  }

  @Override
  public CompletionStage<?> stopNode() {
    try {
      server.close();
      return CompletableFuture.completedFuture(null);
    } catch (Exception exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }
}
