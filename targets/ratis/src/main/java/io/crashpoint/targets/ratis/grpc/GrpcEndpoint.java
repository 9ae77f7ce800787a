package io.crashpoint.targets.ratis.grpc;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one incarnation. No thread is preempted in the adapter's code, so the classes
 * of this package need no locks.
 */
public final class GrpcEndpoint {
  private static final String ADDRESS_PREFIX = "simulated:";

  /** Each incarnation has its own static fields. */
  private static @Nullable GrpcEndpoint instance;

  private static IntFunction<String> addressFormat = node -> ADDRESS_PREFIX + (node + 1);

  /** Gives the messages of a call their protocol meaning. */
  public interface CallObserver {
    /** Blocks until the node may start a call. */
    void waitForRecovery();

    Message decodeRequest(Object request);

    /** {@code lastRequest} is the newest request that the service of the same call was given. */
    Message decodeReply(Object lastRequest, Object reply);

    /** Precedes the delivery of {@code reply} to its client. */
    void observeReply(Object reply);
  }

  final NodeEnvironment environment;
  final CallObserver observer;
  final Executor callbackPool = Executors.newCachedThreadPool();
  final Map<Long, Connection> connectionsById = new HashMap<>();
  private @Nullable SimulatedServer server;

  private GrpcEndpoint(NodeEnvironment environment, CallObserver observer) {
    this.environment = environment;
    this.observer = observer;
  }

  /** Creates the endpoint on which this incarnation builds its channels and its server. */
  public static GrpcEndpoint createInstance(NodeEnvironment environment, CallObserver observer) {
    instance = new GrpcEndpoint(environment, observer);
    return instance;
  }

  public static GrpcEndpoint getInstance() {
    return Objects.requireNonNull(instance);
  }

  /** Gives this incarnation's peers the addresses of real sockets. */
  public static void setAddressFormat(IntFunction<String> format) {
    addressFormat = format;
  }

  public static String formatAddress(int node) {
    return addressFormat.apply(node);
  }

  /** {@code address} is a result of {@link #formatAddress}. */
  public ManagedChannel createChannel(String address) {
    return new SimulatedChannel(
        this, Integer.parseInt(address.substring(ADDRESS_PREFIX.length())) - 1);
  }

  public Server createServer(List<ServerServiceDefinition> services) {
    server = new SimulatedServer(this, services);
    return server;
  }

  long getElectionTimeoutMillis() {
    return environment.getSettings().electionTimeoutMillis();
  }

  void scheduleTask(Runnable task, long delayMillis) {
    environment.getProtocolExecutor().schedule(task, delayMillis);
  }

  /** Receives a {@code payload} that the endpoint of {@code sender} sent. */
  public void receivePayload(int sender, Object payload) {
    Connection.Segment segment = (Connection.Segment) payload;
    Connection connection =
        segment.receiverId() == Connection.UNKNOWN_ID && server != null && !server.isShutdown()
            ? new ServerConnection(this, sender, server)
            : connectionsById.get(segment.receiverId());
    if (connection != null) {
      connection.receiveSegment(segment);
    } else if (segment.frame() != Frame.Control.RESET) {
      environment.sendMessage(
          sender,
          new Connection.Segment(
              /* senderId= */ segment.receiverId(),
              /* receiverId= */ segment.senderId(),
              0,
              Frame.Control.RESET));
    }
  }
}
