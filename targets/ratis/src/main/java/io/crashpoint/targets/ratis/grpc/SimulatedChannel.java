package io.crashpoint.targets.ratis.grpc;

import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.jspecify.annotations.Nullable;

/** A channel to one node. A call connects it, if it has no open connection. */
final class SimulatedChannel extends ManagedChannel {
  /** Doubles at each expiry, so that a slow link does not reset its connections for ever. */
  long keepAliveTimeoutTicks = 4;

  private final GrpcEndpoint endpoint;
  private final int peerNode;
  private @Nullable ClientConnection connection;
  private int callCount;
  private boolean shutDown;

  SimulatedChannel(GrpcEndpoint endpoint, int peerNode) {
    this.endpoint = endpoint;
    this.peerNode = peerNode;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    endpoint.observer.waitForRecovery();
    ClientConnection current =
        connection == null || connection.isClosed()
            ? new ClientConnection(endpoint, peerNode, this)
            : connection;
    connection = current;
    if (shutDown) {
      current.resetConnection();
    }
    return new SimulatedClientCall<>(current, ++callCount, method.getFullMethodName(), options);
  }

  @Override
  public String authority() {
    return GrpcEndpoint.formatAddress(peerNode);
  }

  /** Open calls fail at once, as they do if the connection breaks during the shutdown. */
  @Override
  public ManagedChannel shutdown() {
    shutDown = true;
    if (connection != null) {
      connection.resetConnection();
    }
    return this;
  }

  @Override
  public ManagedChannel shutdownNow() {
    return shutdown();
  }

  @Override
  public boolean isShutdown() {
    return shutDown;
  }

  @Override
  public boolean isTerminated() {
    return shutDown;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return shutDown;
  }
}
