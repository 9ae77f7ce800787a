package io.crashpoint.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A blocking client of the HTTP API. It never repeats a write. */
public final class ApiClient {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(Duration.ofSeconds(1))
          .build();
  private final AccessToken token;

  public ApiClient(AccessToken token) {
    this.token = token;
  }

  public HttpResponse<String> sendRequest(String method, String url, String body, Duration timeout)
      throws IOException, InterruptedException {
    return sendRequest(method, url, body, timeout, HttpResponse.BodyHandlers.ofString());
  }

  <T> HttpResponse<T> sendRequest(
      String method,
      String url,
      String body,
      Duration timeout,
      HttpResponse.BodyHandler<T> bodyHandler)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<T>> exchange =
        client.sendAsync(
            HttpRequest.newBuilder(URI.create(url))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Authorization", token.formatHeader())
                .build(),
            bodyHandler);
    try {
      // The timeout of an HttpRequest ends with the headers of the response.
      return exchange.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException exception) {
      throw new HttpTimeoutException("no complete response within " + timeout.toMillis() + " ms");
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof IOException failure
          ? failure
          : new IOException(exception.getCause());
    } finally {
      exchange.cancel(true);
    }
  }

  /** Returns the status of the node at {@code address}, or null if it is down or recovering. */
  public @Nullable JsonNode findStatus(NodeAddress address) {
    try {
      HttpResponse<String> response =
          sendRequest("GET", address.formatUrl() + "/v1/status", "", STATUS_TIMEOUT);
      return response.statusCode() == 200 ? MAPPER.readTree(response.body()) : null;
    } catch (IOException exception) {
      return null;
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      return null;
    }
  }
}
