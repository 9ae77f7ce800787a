package io.crashpoint.targets.ratis.grpc;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerMethodDefinition;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;

/** The services of one node. It accepts connections between its start and its shutdown. */
final class SimulatedServer extends Server {
  private final GrpcEndpoint endpoint;
  private final List<ServerServiceDefinition> services;
  private boolean listening;

  SimulatedServer(GrpcEndpoint endpoint, List<ServerServiceDefinition> services) {
    this.endpoint = endpoint;
    this.services = services;
  }

  ServerMethodDefinition<?, ?> getMethod(String methodName) {
    return services.stream()
        .map(service -> service.getMethod(methodName))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow();
  }

  @Override
  public Server start() {
    listening = true;
    return this;
  }

  @Override
  public int getPort() {
    return endpoint.environment.getNodeId() + 1;
  }

  @Override
  public Server shutdown() {
    listening = false;
    List.copyOf(endpoint.connectionsById.values()).stream()
        .filter(ServerConnection.class::isInstance)
        .forEach(Connection::resetConnection);
    return this;
  }

  @Override
  public Server shutdownNow() {
    return shutdown();
  }

  @Override
  public boolean isShutdown() {
    return !listening;
  }

  @Override
  public boolean isTerminated() {
    return !listening;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return !listening;
  }

  @Override
  public void awaitTermination() {}
}
