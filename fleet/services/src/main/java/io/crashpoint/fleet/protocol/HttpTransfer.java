package io.crashpoint.fleet.protocol;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One request and its response. It times out when no byte moves, however long it takes in all. */
final class HttpTransfer {
  record Response(int status, byte[] body) {}

  private final ByteArrayOutputStream responseBody = new ByteArrayOutputStream();
  private volatile long progressNanos = System.nanoTime();

  private HttpTransfer() {}

  static Response sendRequest(
      HttpClient client,
      HttpRequest.Builder request,
      String method,
      byte[] body,
      Duration idleTimeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    HttpTransfer transfer = new HttpTransfer();
    Future<HttpResponse<Void>> future =
        client.sendAsync(
            request.method(method, transfer.createPublisher(body)).build(),
            HttpResponse.BodyHandlers.ofByteArrayConsumer(
                chunk -> chunk.ifPresent(transfer::addChunk)));
    try {
      return transfer.waitForResponse(future, idleTimeout);
    } finally {
      future.cancel(true);
    }
  }

  /** The HTTP client reads {@code body} only as fast as its socket accepts it. */
  private HttpRequest.BodyPublisher createPublisher(byte[] body) {
    if (body.length == 0) {
      return HttpRequest.BodyPublishers.noBody();
    }
    return HttpRequest.BodyPublishers.fromPublisher(
        HttpRequest.BodyPublishers.ofInputStream(
            () ->
                new ByteArrayInputStream(body) {
                  @Override
                  public synchronized int read(byte[] buffer, int offset, int length) {
                    progressNanos = System.nanoTime();
                    return super.read(buffer, offset, length);
                  }
                }),
        body.length);
  }

  private void addChunk(byte[] chunk) {
    progressNanos = System.nanoTime();
    responseBody.writeBytes(chunk);
  }

  private Response waitForResponse(Future<HttpResponse<Void>> future, Duration idleTimeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    while (true) {
      long startNanos = progressNanos;
      try {
        int status =
            future
                .get(startNanos + idleTimeout.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS)
                .statusCode();
        return new Response(status, responseBody.toByteArray());
      } catch (TimeoutException exception) {
        if (progressNanos == startNanos) {
          throw exception;
        }
      }
    }
  }
}
