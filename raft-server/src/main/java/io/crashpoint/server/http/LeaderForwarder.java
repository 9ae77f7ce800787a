package io.crashpoint.server.http;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.config.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Repeats a request at the leader. A redirect would not do: HTTP clients drop the token when they
 * follow one to another host or port.
 */
final class LeaderForwarder {
  static final String FORWARDED_HEADER = "Crashpoint-Forwarded";

  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  /** Another leader was elected while the request's leader had not answered. */
  static final class LeaderReplacedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final int nodeId;
  private final RaftNode raftNode;
  private final AddressResolver addresses;
  private final AccessToken token;
  private final HttpClient client = ApiClient.createHttpClient();

  LeaderForwarder(int nodeId, RaftNode raftNode, AddressResolver addresses, AccessToken token) {
    this.raftNode = raftNode;
    this.nodeId = nodeId;
    this.addresses = addresses;
    this.token = token;
  }

  CompletableFuture<ApiResponse> forwardRequest(
      ApiRequest request, int leaderId, Duration timeout) {
    NodeAddress leader = addresses.findAddress(leaderId);
    if (leader == null || leaderId == nodeId) {
      throw new ApiException(
          503, "this node knows no leader: it is no member, has no quorum, or awaits an election");
    }
    HttpRequest forwardedRequest =
        HttpRequest.newBuilder(URI.create(leader.formatUrl() + escapeTarget(request.uri())))
            .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()))
            .header("Authorization", token.formatHeader())
            .header(FORWARDED_HEADER, "true")
            .timeout(timeout)
            .build();
    CompletableFuture<HttpResponse<byte[]>> exchange =
        client.sendAsync(forwardedRequest, HttpResponse.BodyHandlers.ofByteArray());
    CompletableFuture<ApiResponse> answer =
        exchange.thenApply(
            response ->
                new ApiResponse(
                    response.statusCode(),
                    response.headers().firstValue("Content-Type").orElse("application/json"),
                    response.body(),
                    leader.formatUrl()));
    watchLeader(leaderId, answer, exchange);
    return answer;
  }

  /**
   * Fails {@code answer} one interval after this node learns of another leader. That interval lets
   * the response of a leader that has stepped down in an orderly way arrive.
   */
  @SuppressWarnings(
      "FutureReturnValueIgnored") // If the status fails, the request's timeout ends it.
  private void watchLeader(
      int leaderId, CompletableFuture<ApiResponse> answer, Future<?> exchange) {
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
                      watchLeader(leaderId, answer, exchange);
                    } else {
                      POLL_DELAY.execute(
                          () -> {
                            answer.completeExceptionally(new LeaderReplacedException());
                            exchange.cancel(true);
                          });
                    }
                  });
        });
  }

  /** Percent-encodes the bytes that curl sends as they are and {@link URI} refuses. */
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
