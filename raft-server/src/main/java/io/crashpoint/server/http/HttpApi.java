package io.crashpoint.server.http;

import io.crashpoint.raft.RaftException;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.node.KeyValueNode;
import io.crashpoint.transport.ForwardingProofs;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes requests, and maps failures to status codes. Only 504 leaves it open whether a request
 * took effect.
 */
public final class HttpApi {
  private static final Logger LOG = LoggerFactory.getLogger(HttpApi.class);
  private static final String KEY_PREFIX = "/v1/keys/";
  private static final Duration KEY_TIMEOUT = Duration.ofSeconds(10);

  /** Longer than the library waits for new voters that make no progress. */
  private static final Duration ADMINISTRATION_TIMEOUT = Duration.ofSeconds(90);

  private final KeyEndpoints keys;
  private final ClusterEndpoints cluster;
  private final BackupEndpoints backups;
  private final LeaderForwarder forwarder;

  public HttpApi(
      int nodeId,
      KeyValueNode node,
      AddressResolver addresses,
      IntFunction<@Nullable ForwardingProofs> proofsOfPeer) {
    keys = new KeyEndpoints(node);
    cluster = new ClusterEndpoints(node, addresses);
    backups = new BackupEndpoints(node.getRaftNode());
    forwarder = new LeaderForwarder(nodeId, node.getRaftNode(), addresses, proofsOfPeer);
  }

  /** Returns a future that never fails. */
  CompletableFuture<ApiResponse> handleRequest(ApiRequest request) {
    Duration timeout = request.uri().startsWith(KEY_PREFIX) ? KEY_TIMEOUT : ADMINISTRATION_TIMEOUT;
    CompletableFuture<ApiResponse> response;
    try {
      response = routeRequest(request);
    } catch (RuntimeException exception) {
      response = CompletableFuture.failedFuture(exception);
    }
    return response
        .exceptionallyCompose(
            failure ->
                !request.forwarded()
                        && unwrapFailure(failure) instanceof RaftException exception
                        && exception.getReason() == RaftException.Reason.NOT_LEADER
                    ? forwarder.forwardRequest(request, exception.getLeaderId(), timeout)
                    : CompletableFuture.failedFuture(failure))
        // Only a read is repeated: the replaced leader may have appended a write.
        .exceptionallyCompose(
            failure ->
                request.method().equals("GET")
                        && unwrapFailure(failure) instanceof LeaderForwarder.LeaderReplacedException
                    ? handleRequest(request)
                    : CompletableFuture.failedFuture(failure))
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(failure -> describeFailure(unwrapFailure(failure)));
  }

  private CompletableFuture<ApiResponse> routeRequest(ApiRequest request) {
    rejectAmbiguousTarget(request.uri());
    String path;
    Map<String, List<String>> parameters;
    try {
      // ISO-8859-1 maps each byte to one character, so keys and values may hold any bytes.
      QueryStringDecoder decoder =
          new QueryStringDecoder(request.uri(), StandardCharsets.ISO_8859_1, true, 16, true);
      path = decoder.path();
      parameters = decoder.parameters();
    } catch (IllegalArgumentException exception) {
      throw new ApiException(400, "the URL has an invalid percent-encoding");
    }
    if (path.startsWith(KEY_PREFIX)) {
      return keys.handleRequest(request, path.substring(KEY_PREFIX.length()), parameters)
          .exceptionallyCompose(HttpApi::describeOverload);
    }
    rejectParameters(parameters);
    if (request.method().equals("GET") && path.startsWith(BackupEndpoints.PATH + "/")) {
      return backups.readChunk(path.substring(BackupEndpoints.PATH.length() + 1));
    }
    return switch (request.method() + " " + path) {
      case "GET /v1/status" -> cluster.getStatus();
      case "PUT /v1/voters" -> cluster.changeVoters(request.body());
      case "POST /v1/snapshot" -> cluster.takeSnapshot();
      case "POST " + BackupEndpoints.PATH -> backups.openBackup();
      default ->
          throw new ApiException(
              400,
              "unknown endpoint; expected GET, PUT or DELETE /v1/keys/KEY, GET /v1/status,"
                  + " PUT /v1/voters, POST /v1/snapshot or POST /v1/backups");
    };
  }

  /** A form encoder means a space by a plus sign in a query, and other clients mean the sign. */
  private static void rejectAmbiguousTarget(String target) {
    if (target.contains("#")) {
      throw new ApiException(400, "the URL contains '#'; percent-encode it as %23");
    }
    if (target.contains("?") && target.lastIndexOf('+') > target.indexOf('?')) {
      throw new ApiException(
          400, "the query contains '+'; write %20 for a space, or %2B for a plus sign");
    }
  }

  /** The library rejects a request for a key only because a backlog is full. */
  private static CompletableFuture<ApiResponse> describeOverload(Throwable failure) {
    return unwrapFailure(failure) instanceof RaftException exception
            && exception.getReason() == RaftException.Reason.REJECTED
        ? CompletableFuture.completedFuture(
            ApiResponse.createError(503, exception.getMessage() + "; retry"))
        : CompletableFuture.failedFuture(failure);
  }

  static void rejectParameters(Map<String, List<String>> parameters) {
    if (!parameters.isEmpty()) {
      throw new ApiException(400, "unexpected query parameters " + parameters.keySet());
    }
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  private static ApiResponse describeFailure(Throwable failure) {
    if (failure instanceof ApiException exception) {
      return exception.createResponse();
    }
    if (failure instanceof RaftException exception) {
      return switch (exception.getReason()) {
        case NOT_LEADER -> ApiResponse.createError(503, "the leader changed; retry");
        case UNAVAILABLE -> ApiResponse.createError(503, "this node is recovering; retry");
        case REJECTED, ABANDONED -> ApiResponse.createError(409, exception.getMessage());
        case OUTCOME_UNKNOWN ->
            ApiResponse.createError(504, "outcome unknown: the leader stepped down");
      };
    }
    if (failure instanceof LeaderForwarder.LeaderReplacedException) {
      return ApiResponse.createError(
          504, "outcome unknown: the leader was replaced before it answered");
    }
    if (failure instanceof ConnectException) {
      return ApiResponse.createError(503, "the leader is unreachable; retry");
    }
    if (!(failure instanceof IOException || failure instanceof TimeoutException)) {
      LOG.error("a request failed unexpectedly", failure);
    }
    return ApiResponse.createError(504, "outcome unknown: " + failure);
  }
}
