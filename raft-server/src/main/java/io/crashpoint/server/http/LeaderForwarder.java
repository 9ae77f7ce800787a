package io.crashpoint.server.http;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.server.config.AddressResolver;
import io.crashpoint.server.config.NodeAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/**
 * Repeats a request at the leader. A redirect would not do: HTTP clients drop the token when they
 * follow one to another host or port.
 */
final class LeaderForwarder {
  static final String FORWARDED_HEADER = "Crashpoint-Forwarded";

  private final int nodeId;
  private final AddressResolver addresses;
  private final AccessToken token;
  private final HttpClient client = ApiClient.createHttpClient();

  LeaderForwarder(int nodeId, AddressResolver addresses, AccessToken token) {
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
    return client
        .sendAsync(forwardedRequest, HttpResponse.BodyHandlers.ofByteArray())
        .thenApply(
            response ->
                new ApiResponse(
                    response.statusCode(),
                    response.headers().firstValue("Content-Type").orElse("application/json"),
                    response.body(),
                    leader.formatUrl()));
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
