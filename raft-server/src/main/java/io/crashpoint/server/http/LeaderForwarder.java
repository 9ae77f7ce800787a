package io.crashpoint.server.http;

import io.crashpoint.raft.RaftNode;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.http.LeaderConnections.Response;
import io.crashpoint.transport.ForwardingProofs;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request at the leader. A redirect would not do: HTTP clients drop the token when they
 * follow one to another host or port.
 */
final class LeaderForwarder {
  static final String FORWARDED_HEADER = "Crashpoint-Forwarded";

  /** The leader's connections that all other nodes together may use, and keep in their pools. */
  private static final int MAX_TOTAL_CONNECTIONS = ClientLimits.MAX_CONNECTION_COUNT / 4;

  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  /** Another leader was elected while the request's leader had not answered. */
  static final class LeaderReplacedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final int nodeId;
  private final RaftNode raftNode;
  private final AddressResolver addresses;
  private final IntFunction<@Nullable ForwardingProofs> proofsOfPeer;
  private final AsyncSemaphore connectionPermits;
  private final LeaderConnections connections = new LeaderConnections();

  LeaderForwarder(
      int nodeId,
      RaftNode raftNode,
      AddressResolver addresses,
      IntFunction<@Nullable ForwardingProofs> proofsOfPeer) {
    this.raftNode = raftNode;
    this.nodeId = nodeId;
    this.addresses = addresses;
    this.proofsOfPeer = proofsOfPeer;
    connectionPermits =
        new AsyncSemaphore(
            () -> MAX_TOTAL_CONNECTIONS / Math.max(1, addresses.getAddresses().size() - 1));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome completes the answer.
  CompletableFuture<ApiResponse> forwardRequest(
      ApiRequest request, int leaderId, Duration timeout) {
    NodeAddress leader = addresses.findAddress(leaderId);
    if (leader == null || leaderId == nodeId) {
      throw new ApiException(
          503, "this node knows no leader: it is no member, has no quorum, or awaits an election");
    }
    CompletableFuture<ApiResponse> answer =
        new CompletableFuture<ApiResponse>().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    CompletableFuture<Void> permit = connectionPermits.requestPermit(1);
    permit
        .thenCompose(granted -> sendRequest(request, leaderId, leader, answer))
        .thenApply(answer::complete)
        .exceptionally(answer::completeExceptionally);
    // Asynchronous, so that a queue of requests that fail at once does not recurse.
    answer.whenCompleteAsync(
        (response, failure) -> connectionPermits.releasePermit(permit), connections.getExecutor());
    watchLeader(leaderId, answer);
    return answer;
  }

  /** Sends {@code request}, and cancels the exchange if {@code answer} completes before it. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows the cancellation.
  private CompletableFuture<ApiResponse> sendRequest(
      ApiRequest request, int leaderId, NodeAddress leader, CompletableFuture<ApiResponse> answer) {
    // Another process may have taken the port of a stopped leader.
    ForwardingProofs proofs = proofsOfPeer.apply(leaderId);
    if (proofs == null) {
      return CompletableFuture.failedFuture(new ConnectException());
    }
    CompletableFuture<Response> exchange =
        connections.sendRequest(
            leader,
            new ApiRequest(request.method(), escapeTarget(request.uri()), request.body(), true),
            proofs.requestProof());
    answer.whenComplete(
        (response, failure) -> {
          if (failure != null) {
            exchange.cancel(true);
          }
        });
    return exchange
        .thenCompose(response -> verifyResponse(response, proofs))
        .thenApply(
            response ->
                new ApiResponse(
                    response.status(),
                    response.headers().get("Content-Type", "application/json"),
                    response.body(),
                    leader.formatUrl()));
  }

  /** The leader omits the proof only if it refuses the connection, or the request proof expired. */
  private static CompletableFuture<Response> verifyResponse(
      Response response, ForwardingProofs proofs) {
    if (response.headers().getAll(FORWARDED_HEADER).contains(proofs.responseProof())) {
      return CompletableFuture.completedFuture(response);
    }
    return CompletableFuture.failedFuture(
        response.status() == 401 || response.status() == 503
            ? new ApiException(503, "the leader refused this node's connection; retry")
            : new IOException("the response from the leader's address has no proof of peer-key"));
  }

  /**
   * Fails {@code answer} one interval after this node learns of another leader. That interval lets
   * the response of a leader that has stepped down in an orderly way arrive.
   */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // If the status fails, the request's timeout ends it.
  private void watchLeader(int leaderId, CompletableFuture<ApiResponse> answer) {
    POLL_DELAY.execute(
        () -> {
          if (answer.isDone()) {
            return;
          }
          raftNode
              .getStatus()
              .thenAccept(
                  status -> {
                    if (status.leaderId() == leaderId || status.leaderId() == RaftNode.NO_NODE) {
                      watchLeader(leaderId, answer);
                    } else {
                      POLL_DELAY.execute(
                          () -> answer.completeExceptionally(new LeaderReplacedException()));
                    }
                  });
        });
  }

  /** Percent-encodes the bytes that curl sends as they are, and that an encoder would alter. */
  private static String escapeTarget(String target) {
    StringBuilder escaped = new StringBuilder();
    for (byte character : target.getBytes(StandardCharsets.ISO_8859_1)) {
      if ((character > 0 && Character.isLetterOrDigit(character))
          || "%/?&=+".indexOf(character) >= 0) {
        escaped.append((char) character);
      } else {
        escaped.append('%').append(HexFormat.of().toHexDigits(character));
      }
    }
    return escaped.toString();
  }
}
