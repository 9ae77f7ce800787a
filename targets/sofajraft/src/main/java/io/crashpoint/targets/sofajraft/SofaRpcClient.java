package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import io.crashpoint.target.NodeEnvironment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Sends requests over the simulated network, on which every peer counts as connected. */
final class SofaRpcClient implements RpcClient {
  /**
   * The library waits up to five minutes for some replies, and relies on TCP to fail a call whose
   * peer is gone. Here a call fails after this many election timeouts, unless it is an install
   * whose follower has requested a chunk meanwhile.
   */
  private static final int MAX_CALL_ELECTION_TIMEOUTS = 10;

  private final NodeEnvironment environment;
  private final Map<Long, InvokeCallback> pendingCalls = new HashMap<>();
  private final long[] chunkRequestCounts = new long[Long.SIZE];

  /** Starts at random, so that a reply to an earlier incarnation matches no call. */
  private long lastCallId;

  SofaRpcClient(NodeEnvironment environment) {
    this.environment = environment;
    lastCallId = environment.getRandom().nextLong();
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis) {
    long callId = ++lastCallId;
    pendingCalls.put(callId, callback);
    int peer = SofaConversions.getNodeId(endpoint);
    environment.sendMessage(
        peer, Envelope.create(callId, false, request), SofaMessages.decodeRequest(request));
    scheduleTimeout(callId, peer, request instanceof InstallSnapshotRequest, timeoutMillis);
  }

  private void scheduleTimeout(long callId, int peer, boolean install, long timeoutMillis) {
    long delayMillis =
        Math.min(
            timeoutMillis,
            MAX_CALL_ELECTION_TIMEOUTS * environment.getSettings().electionTimeoutMillis());
    long previousCount = chunkRequestCounts[peer];
    environment
        .getProtocolExecutor()
        .schedule(
            () -> {
              if (install
                  && delayMillis < timeoutMillis
                  && chunkRequestCounts[peer] > previousCount) {
                scheduleTimeout(callId, peer, true, timeoutMillis - delayMillis);
              } else {
                completeCall(callId, null);
              }
            },
            delayMillis);
  }

  void countChunkRequest(int peer) {
    chunkRequestCounts[peer]++;
  }

  /** Completes the call with {@code reply}, or with a timeout if that is null. */
  void completeCall(long callId, @Nullable Object reply) {
    InvokeCallback callback = pendingCalls.remove(callId);
    if (callback == null) {
      return;
    }
    Exception error = reply == null ? new InvokeTimeoutException("the call timed out") : null;
    try {
      callback.executor().execute(() -> callback.complete(reply, error));
    } catch (RejectedExecutionException exception) {
      // Bolt also logs and drops such a reply.
      environment.writeLog("the executor of a call rejected its reply\n");
    }
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
    throw new UnsupportedOperationException("only the ping of an unconnected peer is synchronous");
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return true;
  }

  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    return true;
  }

  @Override
  public void closeConnection(Endpoint endpoint) {}

  @Override
  public void registerConnectEventListener(ReplicatorGroup group) {}

  @Override
  public boolean init(RpcOptions options) {
    return true;
  }

  /** Fails every pending call, as the closing of its connection does. */
  @Override
  public void shutdown() {
    List.copyOf(pendingCalls.keySet()).forEach(callId -> completeCall(callId, null));
  }
}
