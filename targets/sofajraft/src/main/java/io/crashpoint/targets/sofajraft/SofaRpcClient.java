package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.NodeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests over the simulated network. With {@code close_connections}, a call that times out
 * closes its connection, and the first reply on the next one opens that. Otherwise every peer
 * counts as connected.
 */
final class SofaRpcClient implements RpcClient {
  /**
   * The library waits up to five minutes for some replies, and relies on TCP to fail a call whose
   * peer is gone. Here a call fails after this many election timeouts, unless it is an install
   * whose follower has requested a chunk meanwhile.
   */
  private static final int MAX_CALL_ELECTION_TIMEOUTS = 10;

  /** Runs on the thread that completes its call. Release 1.3.1 has no default executor. */
  private interface DirectCallback extends InvokeCallback {
    @Override
    default Executor executor() {
      return Runnable::run;
    }
  }

  private final NodeEnvironment environment;
  private final Map<Long, InvokeCallback> pendingCalls = new HashMap<>();
  private final long[] chunkRequestCounts = new long[Long.SIZE];

  private final boolean closesConnections;
  private final BooleanSupplier recovered;
  private final Executor eventExecutor = Executors.newSingleThreadExecutor();

  /** Random, so that a reply to an earlier incarnation matches no call. */
  private final Map<Integer, Integer> connectionIds = new HashMap<>();

  private long connectedPeers;
  private long installedPeers;
  private int callCount;
  private @Nullable ReplicatorGroup replicators;

  SofaRpcClient(NodeEnvironment environment, BooleanSupplier recovered) {
    this.environment = environment;
    this.recovered = recovered;
    closesConnections = environment.getSettings().isLibraryEnabled("close_connections");
  }

  @Override
  public void invokeAsync(
      Endpoint endpoint,
      Object request,
      InvokeContext context,
      InvokeCallback callback,
      long timeoutMillis) {
    int peer = SofaConversions.getNodeId(endpoint);
    long connectionId =
        connectionIds.computeIfAbsent(peer, key -> environment.getRandom().nextInt());
    long callId = connectionId << Integer.SIZE | ++callCount;
    pendingCalls.put(callId, callback);
    // A single voter leads before its start returns. The network loses what it sends until then.
    if (recovered.getAsBoolean()) {
      environment.sendMessage(
          peer, Envelope.create(callId, false, request), SofaMessages.decodeRequest(request));
    }
    boolean install = request instanceof InstallSnapshotRequest;
    scheduleTimeout(
        callId, peer, install, install ? chooseInstallTimeout(peer, timeoutMillis) : timeoutMillis);
  }

  /**
   * With {@code interrupt_first_install}, the first install call to {@code peer} fails early, as on
   * a connection reset, so the leader repeats it during the download or the load.
   */
  private long chooseInstallTimeout(int peer, long timeoutMillis) {
    boolean first = !NodeSet.contains(installedPeers, peer);
    installedPeers |= NodeSet.createSingleton(peer);
    return first && environment.getSettings().isLibraryEnabled("interrupt_first_install")
        ? 1 + environment.getRandom().nextLong(environment.getSettings().heartbeatIntervalMillis())
        : timeoutMillis;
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
              } else if (pendingCalls.containsKey(callId)) {
                if (isOnCurrentConnection(peer, callId)) {
                  closeConnection(peer);
                }
                completeCall(callId, null);
              }
            },
            delayMillis);
  }

  void countChunkRequest(int peer) {
    chunkRequestCounts[peer]++;
  }

  private boolean isOnCurrentConnection(int peer, long callId) {
    return Objects.equals(connectionIds.get(peer), Envelope.getConnectionId(callId));
  }

  void receiveReply(int peer, Envelope reply) {
    ReplicatorGroup listener = replicators;
    if (!isConnected(peer) && isOnCurrentConnection(peer, reply.callId()) && listener != null) {
      connectedPeers |= NodeSet.createSingleton(peer);
      eventExecutor.execute(() -> listener.checkReplicator(SofaConversions.createPeer(peer), true));
    }
    completeCall(reply.callId(), reply.body());
  }

  /** Completes the call with {@code reply}, or with a timeout if that is null. */
  private void completeCall(long callId, @Nullable Object reply) {
    InvokeCallback callback = pendingCalls.remove(callId);
    if (callback == null) {
      return;
    }
    Exception error = reply == null ? new InvokeTimeoutException("the call timed out") : null;
    try {
      Objects.<Executor>requireNonNullElse(callback.executor(), Runnable::run)
          .execute(() -> callback.complete(reply, error));
    } catch (RejectedExecutionException exception) {
      // Bolt also logs and drops such a reply.
      environment.writeLog("the executor of a call rejected its reply\n");
    }
  }

  @Override
  public Object invokeSync(
      Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis)
      throws InterruptedException, InvokeTimeoutException {
    BlockingQueue<Object> outcome = new ArrayBlockingQueue<>(1);
    invokeAsync(
        endpoint,
        request,
        context,
        (DirectCallback) (reply, error) -> outcome.add(error == null ? reply : error),
        timeoutMillis);
    Object reply = outcome.poll(timeoutMillis, TimeUnit.MILLISECONDS);
    if (reply == null || reply instanceof Throwable) {
      throw new InvokeTimeoutException("the call timed out");
    }
    return reply;
  }

  private boolean isConnected(int peer) {
    return !closesConnections || NodeSet.contains(connectedPeers, peer);
  }

  @Override
  public boolean checkConnection(Endpoint endpoint) {
    return isConnected(SofaConversions.getNodeId(endpoint));
  }

  /** A ping stands for the handshake, which does not block here. */
  @Override
  public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
    if (createIfAbsent && !checkConnection(endpoint)) {
      PingRequest ping =
          PingRequest.newBuilder().setSendTimestamp(System.currentTimeMillis()).build();
      invokeAsync(
          endpoint,
          ping,
          new InvokeContext(),
          (DirectCallback) (reply, error) -> {},
          environment.getSettings().electionTimeoutMillis());
    }
    return checkConnection(endpoint);
  }

  @Override
  public void closeConnection(Endpoint endpoint) {
    closeConnection(SofaConversions.getNodeId(endpoint));
  }

  private void closeConnection(int peer) {
    if (closesConnections) {
      connectedPeers &= ~NodeSet.createSingleton(peer);
      connectionIds.remove(peer);
    }
  }

  @Override
  public void registerConnectEventListener(ReplicatorGroup group) {
    replicators = group;
  }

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
