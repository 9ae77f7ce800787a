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
import java.util.HashMap;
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

  SofaRpcServer(NodeEnvironment environment) {
    this.environment = environment;
  }

  void handleRequest(int sender, Envelope request) {
    String className = request.body().getClass().getName();
    RpcProcessor<Object> processor = Objects.requireNonNull(processors.get(className));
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
        .execute(() -> processor.handleRequest(new Call(sender, request), request.body()));
  }

  @Override
  @SuppressWarnings("unchecked") // A processor gets only requests of the class that it names.
  public void registerProcessor(RpcProcessor<?> processor) {
    processors.put(processor.interest(), (RpcProcessor<Object>) processor);
  }

  @Override
  public void registerConnectionClosedEventListener(ConnectionClosedEventListener listener) {}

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

  /** The library reads a connection's attributes only when it closes, which never happens. */
  private final class Call implements RpcContext, Connection {
    private final int sender;
    private final Envelope request;

    Call(int sender, Envelope request) {
      this.sender = sender;
      this.request = request;
    }

    @Override
    public void sendResponse(Object reply) {
      environment.sendMessage(
          sender,
          Envelope.create(request.callId(), true, reply),
          SofaMessages.decodeReply(request.body(), reply));
    }

    @Override
    public Connection getConnection() {
      return this;
    }

    @Override
    public String getRemoteAddress() {
      return NodeSet.formatNode(sender);
    }

    @Override
    public @Nullable Object getAttribute(String key) {
      return null;
    }

    @Override
    public void setAttribute(String key, Object value) {}

    @Override
    public @Nullable Object setAttributeIfAbsent(String key, Object value) {
      return null;
    }

    @Override
    public void close() {}
  }
}
