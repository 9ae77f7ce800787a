package io.crashpoint.fleet.protocol;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** One request and its response. It times out when no byte moves, however long it takes in all. */
public final class HttpTransfer {
  record Response(int status, byte[] body) {}

  /**
   * A small POST that has timed out keeps its connection for this long, so that a late answer
   * returns it to the pool. Closing it would cost an overloaded coordinator another TLS handshake.
   */
  static final Duration LINGER_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_LINGERING_BYTES = 64 << 10;

  private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream();

  /** The start of the idle timeout. It is in the future while a first byte may take longer. */
  private volatile long progressNanos = System.nanoTime();

  private HttpTransfer() {}

  /** Appends the body to {@code file} if the status is 200; {@link Response#body} is then empty. */
  static Response downloadFile(
      HttpClient client,
      HttpRequest request,
      OutputStream file,
      Duration firstByteTimeout,
      Duration idleTimeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    HttpTransfer transfer = new HttpTransfer();
    transfer.progressNanos = System.nanoTime() + firstByteTimeout.minus(idleTimeout).toNanos();
    Consumer<byte[]> writer =
        chunk -> {
          transfer.recordProgress();
          try {
            file.write(chunk);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        };
    return transfer.runRequest(client, request, writer, idleTimeout, false);
  }

  /** Returns once the coordinator of {@code apiUrl} answers {@code /health}, with any status. */
  static void probeServer(HttpClient client, URI apiUrl, Duration timeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    sendRequest(
        client, HttpRequest.newBuilder(apiUrl.resolve("../health")), "GET", new byte[0], timeout);
  }

  static Response sendRequest(
      HttpClient client,
      HttpRequest.Builder request,
      String method,
      byte[] body,
      Duration idleTimeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    HttpTransfer transfer = new HttpTransfer();
    return transfer.runRequest(
        client,
        request.method(method, createPublisher(body, transfer::recordProgress)).build(),
        transfer::addChunk,
        idleTimeout,
        method.equals("POST") && body.length <= MAX_LINGERING_BYTES);
  }

  /** Returns the message for an {@code exception} of a request to the coordinator {@code url}. */
  static String describeFailure(URI url, Exception exception) {
    String cause = Objects.requireNonNullElse(exception.getCause(), exception).toString();
    // A TLS server answers a plain request with a binary alert.
    return "http".equalsIgnoreCase(url.getScheme()) && cause.contains("status line")
        ? "coordinator "
            + url
            + " sent no valid HTTP response; if it has a certificate, use https://"
        : "coordinator " + url + " did not answer: " + cause;
  }

  private Response runRequest(
      HttpClient client,
      HttpRequest request,
      Consumer<byte[]> successBody,
      Duration idleTimeout,
      boolean lingers)
      throws ExecutionException, TimeoutException, InterruptedException {
    Future<HttpResponse<Void>> future =
        client.sendAsync(
            request,
            head ->
                HttpResponse.BodySubscribers.ofByteArrayConsumer(
                    chunk ->
                        chunk.ifPresent(head.statusCode() == 200 ? successBody : this::addChunk)));
    try {
      return waitForResponse(future, idleTimeout);
    } finally {
      if (lingers && !future.isDone()) {
        CompletableFuture.delayedExecutor(LINGER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .execute(() -> future.cancel(true));
      } else {
        future.cancel(true);
      }
    }
  }

  /** The HTTP client reads {@code body} only as fast as its socket accepts it. */
  public static HttpRequest.BodyPublisher createPublisher(byte[] body, Runnable onProgress) {
    if (body.length == 0) {
      return HttpRequest.BodyPublishers.noBody();
    }
    return HttpRequest.BodyPublishers.fromPublisher(
        HttpRequest.BodyPublishers.ofInputStream(
            () ->
                new ByteArrayInputStream(body) {
                  @Override
                  public synchronized int read(byte[] buffer, int offset, int length) {
                    onProgress.run();
                    return super.read(buffer, offset, length);
                  }
                }),
        body.length);
  }

  private void recordProgress() {
    progressNanos = System.nanoTime();
  }

  private void addChunk(byte[] chunk) {
    recordProgress();
    responseBody.writeBytes(chunk);
  }

  private Response waitForResponse(Future<HttpResponse<Void>> future, Duration idleTimeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    while (true) {
      long idleNanos = Math.max(0, System.nanoTime() - progressNanos);
      try {
        int status =
            future.get(idleTimeout.toNanos() - idleNanos, TimeUnit.NANOSECONDS).statusCode();
        return new Response(status, responseBody.toByteArray());
      } catch (TimeoutException exception) {
        if (System.nanoTime() - progressNanos >= idleTimeout.toNanos()) {
          throw exception;
        }
      }
    }
  }
}
