package com.example.ratis;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.util.IOUtils;

/** Carries the blocking calls of {@link RaftServerProtocol} over the simulated network. */
public final class RatisTransport implements RpcType {
  // Each incarnation has its own static fields.
  private static final Map<Long, CompletableFuture<Object>> CALLS = new ConcurrentHashMap<>();

  private record Request(long callId, Method method, Object argument) {}

  private record Response(long callId, Object result) {}

  @Override
  public String name() {
    return getClass().getName();
  }

  @Override
  public ServerFactory newFactory(Parameters parameters) {
    var environment = parameters.get("environment", NodeEnvironment.class);
    InvocationHandler handler =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "requestVote", "appendEntries", "installSnapshot", "startLeaderElection" ->
                  callPeer(environment, method, arguments[0]);
              case "newLogAppender" -> InvocationHandler.invokeDefault(proxy, method, arguments);
              case "newRaftServerRpc" -> proxy;
              case "getRpcType" -> this;
              default -> null; // There is no address or connection to manage.
            };
    Class<?>[] types = {ServerFactory.class, RaftServerRpc.class};
    return (ServerFactory) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler);
  }

  private static Object callPeer(NodeEnvironment environment, Method method, Object request)
      throws IOException, ReflectiveOperationException {
    Object header = request.getClass().getMethod("getServerRequest").invoke(request);
    int receiver = NodeSet.parseNode(((RaftRpcRequestProto) header).getReplyId().toStringUtf8());
    long callId = environment.getRandom().nextLong(); // A counter would repeat after a restart.
    var future = CALLS.computeIfAbsent(callId, id -> new CompletableFuture<>());
    environment.sendMessage(receiver, new Request(callId, method, request));
    long timeoutMillis = environment.getSettings().electionTimeoutMillis();
    Runnable onTimeout = () -> CALLS.remove(callId).complete(new IOException("timeout"));
    environment.getProtocolExecutor().schedule(onTimeout, timeoutMillis);
    if (IOUtils.getFromFuture(future, method::getName) instanceof Throwable cause) {
      throw new IOException(cause);
    }
    return future.join();
  }

  /** Handles {@code payload}. It may block, so it must not run on the protocol executor. */
  static void handleMessage(
      NodeEnvironment environment, RaftServerProtocol server, int sender, Object payload) {
    if (payload instanceof Response response) {
      CALLS.getOrDefault(response.callId, new CompletableFuture<>()).complete(response.result);
    } else if (payload instanceof Request request) {
      try {
        Object result = request.method.invoke(server, request.argument);
        environment.sendMessage(sender, new Response(request.callId, result));
      } catch (ReflectiveOperationException e) {
        environment.sendMessage(sender, new Response(request.callId, e));
      }
    }
  }
}
