package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcProcessor;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequestHeader;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.ConnectionClosedEventListener;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs each request on the executor that its processor selects, as the Bolt server does. */
final class SofaRpcServer implements RpcServer {
  private final NodeEnvironment environment;
  private final Map<String, RpcProcessor<Object>> processors = new HashMap<>();
  private final Executor defaultExecutor = Executors.newCachedThreadPool();
  private final List<ConnectionClosedEventListener> listeners = new ArrayList<>();
  private final Map<Integer, PeerConnection> connectionsById = new HashMap<>();
  private final Map<Integer, PeerConnection> connectionsByPeer = new HashMap<>();

  SofaRpcServer(NodeEnvironment environment) {
    this.environment = environment;
  }

  void handleRequest(int sender, Envelope request) {
    PeerConnection connection =
        connectionsById.computeIfAbsent(
            Envelope.getConnectionId(request.callId()), id -> new PeerConnection(sender));
    if (connection.closed) {
      return;
    }
    // A peer has one connection, so its next one shows that the last has closed.
    PeerConnection previous = connectionsByPeer.put(sender, connection);
    if (previous != null && !previous.equals(connection)) {
      previous.close();
    }
    String className = request.body().getClass().getName();
    RpcProcessor<Object> processor = Objects.requireNonNull(processors.get(className));
    try {
      Executor executor = processor.executor();
      if (request.body() instanceof AppendEntriesRequest append) {
        executor =
            processor
                .executorSelector()
                .select(
                    className,
                    AppendEntriesRequestHeader.newBuilder()
                        .setGroupId(append.getGroupId())
                        .setPeerId(append.getPeerId())
                        .setServerId(append.getServerId())
                        .build());
      }
      Objects.requireNonNullElse(executor, defaultExecutor)
          .execute(() -> processor.handleRequest(new Call(connection, request), request.body()));
    } catch (RuntimeException exception) {
      // Bolt also survives this, and fails the call.
      environment.writeLog("no executor accepted a request: " + exception + "\n");
    }
  }

  @Override
  @SuppressWarnings("unchecked") // A processor gets only requests of the class that it names.
  public void registerProcessor(RpcProcessor<?> processor) {
    processors.put(processor.interest(), (RpcProcessor<Object>) processor);
  }

  @Override
  public void registerConnectionClosedEventListener(ConnectionClosedEventListener listener) {
    listeners.add(listener);
  }

  @Override
  public int boundPort() {
    return SofaConversions.createPeer(environment.getNodeId()).getPort();
  }

  @Override
  public boolean isStarted() {
    return true;
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  private final class Call implements RpcContext {
    private final PeerConnection connection;
    private final Envelope request;

    Call(PeerConnection connection, Envelope request) {
      this.connection = connection;
      this.request = request;
    }

    @Override
    public void sendResponse(Object reply) {
      if (!connection.closed) {
        environment.sendMessage(
            connection.peer,
            Envelope.create(request.callId(), true, reply),
            SofaMessages.decodeReply(request.body(), reply));
      }
    }

    @Override
    public Connection getConnection() {
      return connection;
    }

    @Override
    public String getRemoteAddress() {
      return NodeSet.formatNode(connection.peer);
    }
  }

  private final class PeerConnection implements Connection {
    private final int peer;
    private final Map<String, Object> attributes = new HashMap<>();
    private boolean closed;

    PeerConnection(int peer) {
      this.peer = peer;
    }

    @Override
    public @Nullable Object getAttribute(String key) {
      return attributes.get(key);
    }

    @Override
    public void setAttribute(String key, Object value) {
      attributes.put(key, value);
    }

    @Override
    public @Nullable Object setAttributeIfAbsent(String key, Object value) {
      return attributes.putIfAbsent(key, value);
    }

    @Override
    public void close() {
      if (!closed && environment.getSettings().isLibraryEnabled("close_connections")) {
        closed = true;
        defaultExecutor.execute(
            () -> listeners.forEach(listener -> listener.onClosed(NodeSet.formatNode(peer), this)));
      }
    }
  }
}
