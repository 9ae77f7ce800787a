package io.crashpoint.server.load;

import io.crashpoint.model.linearizability.Operation;
import io.crashpoint.model.linearizability.Operation.Kind;
import io.crashpoint.server.http.ApiClient;
import io.crashpoint.server.http.HttpConnection;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One closed-loop client. It follows the leader, and moves to a random node after a failure. */
final class LoadClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final long RETRY_DELAY_MILLIS = 20;
  private static final int KEY_COUNT = 1000;
  private static final int VALUE_BYTES = 100;

  /** Requests to any node expose a deposed leader that still answers reads. */
  private static final int RANDOM_NODE_PERMILLE = 2;

  private final ApiClient client;
  private final List<String> urls;
  private final String keyPrefix;
  private final int clientId;
  private final RandomGenerator random;
  private final Map<String, @Nullable String> lastSeenValues;
  private final List<Operation> history = new ArrayList<>();
  private String url;
  private long valueCount;

  /** {@code lastSeenValues} is shared between clients, so that their compare-and-sets collide. */
  LoadClient(
      ApiClient client,
      List<String> urls,
      String keyPrefix,
      int clientId,
      RandomGenerator random,
      Map<String, @Nullable String> lastSeenValues) {
    this.client = client;
    this.urls = urls;
    this.keyPrefix = keyPrefix;
    this.clientId = clientId;
    this.random = random;
    this.lastSeenValues = lastSeenValues;
    url = urls.get(clientId % urls.size());
  }

  List<Operation> getHistory() {
    return history;
  }

  /** Loads the HTTP client's classes, which would otherwise appear as an outage at the start. */
  void warmUpClient() {
    client.findStatus(NodeAddress.parseAddress(URI.create(url).getAuthority()));
  }

  /**
   * Makes a random request. The hottest key gets a tenth of the traffic. One request in ten writes
   * a key that is never overwritten, so that the final reads reveal any lost stretch of the log.
   */
  void sendRandomRequest() throws InterruptedException {
    String uniqueText = clientId + "-" + ++valueCount;
    String value = uniqueText + ".".repeat(VALUE_BYTES - uniqueText.length());
    String key = keyPrefix + (int) (KEY_COUNT * Math.pow(random.nextDouble(), 3));
    if (random.nextInt(1000) < RANDOM_NODE_PERMILLE) {
      chooseRandomNode();
    }
    int percentile = random.nextInt(100);
    if (percentile < 30) {
      readKey(key);
    } else if (percentile < 70) {
      sendRequest(Kind.WRITE, key, null, value);
    } else if (percentile < 85) {
      sendRequest(Kind.COMPARE_AND_SET, key, lastSeenValues.get(key), value);
    } else if (percentile < 90) {
      sendRequest(Kind.WRITE, key, null, null);
    } else {
      sendRequest(Kind.WRITE, keyPrefix + "once-" + uniqueText, null, value);
    }
  }

  /** Returns whether the read was answered. */
  boolean readKey(String key) throws InterruptedException {
    return sendRequest(Kind.READ, key, null, null);
  }

  private boolean sendRequest(
      Kind kind, String key, @Nullable String expected, @Nullable String value)
      throws InterruptedException {
    String method = kind == Kind.READ ? "GET" : value == null ? "DELETE" : "PUT";
    String query = expected == null ? "?absent=true" : "?expected=" + expected;
    String target = url + "/v1/keys/" + key + (kind == Kind.COMPARE_AND_SET ? query : "");
    long startNanos = System.nanoTime();
    boolean outcomeUnknown;
    try {
      HttpResponse<String> response =
          client.sendRequest(
              method, target, Objects.requireNonNullElse(value, ""), REQUEST_TIMEOUT);
      int status = response.statusCode();
      if (status != 503 && status != 504 && status != 507) {
        Operation request =
            new Operation(kind, key, expected, value, startNanos, System.nanoTime());
        Operation result = parseResponse(request, response);
        history.add(result);
        lastSeenValues.put(key, result.value());
        url = response.headers().firstValue(HttpConnection.LEADER_HEADER).orElse(url);
        return true;
      }
      outcomeUnknown = status == 504;
    } catch (IOException exception) {
      outcomeUnknown =
          !(exception instanceof ConnectException
              || exception instanceof HttpConnectTimeoutException);
    }
    if (outcomeUnknown && kind != Kind.READ) {
      addUnknownWrite(kind, key, expected, value, startNanos);
    }
    chooseRandomNode();
    Thread.sleep(RETRY_DELAY_MILLIS);
    return false;
  }

  private Operation parseResponse(Operation request, HttpResponse<String> response) {
    int status = response.statusCode();
    if (status == 200 && request.isWrite()) {
      return request;
    }
    boolean read = request.kind() == Kind.READ;
    if (!request.isConditional() || (status != 404 && status != (read ? 200 : 412))) {
      if (!read) {
        addUnknownWrite(
            request.kind(),
            request.key(),
            request.expected(),
            request.value(),
            request.startNanos());
      }
      throw new IllegalStateException(
          response.request() + " returned " + status + ": " + response.body().strip());
    }
    return new Operation(
        read ? Kind.READ : Kind.MISMATCH,
        request.key(),
        request.expected(),
        status == 404 ? null : response.body(),
        request.startNanos(),
        request.endNanos());
  }

  private void addUnknownWrite(
      Kind kind, String key, @Nullable String expected, @Nullable String value, long startNanos) {
    history.add(new Operation(kind, key, expected, value, startNanos, Operation.NO_RESPONSE));
  }

  private void chooseRandomNode() {
    url = urls.get(random.nextInt(urls.size()));
  }
}
