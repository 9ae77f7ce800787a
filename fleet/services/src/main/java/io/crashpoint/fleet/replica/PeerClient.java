package io.crashpoint.fleet.replica;

import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.HttpTransfer;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.ledger.Scheduler;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.replica.Leadership;
import io.crashpoint.ledger.replica.Membership;
import io.crashpoint.ledger.replica.ReplicaPeers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Sends the requests that {@link PeerRoutes} serves. */
final class PeerClient implements ReplicaPeers {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(30);

  /** For a batch, a file and a forwarded request. */
  private static final int STANDBY_CONNECTION_COUNT = 3;

  private final Membership membership;
  private final List<URI> urls;
  private final AccessToken token;
  private final String checkerId;
  private final HttpClient httpClient;

  PeerClient(
      Membership membership,
      List<URI> urls,
      AccessToken token,
      String checkerId,
      HttpClient httpClient) {
    this.membership = membership;
    this.urls = urls;
    this.token = token;
    this.checkerId = checkerId;
    this.httpClient = httpClient;
  }

  @Override
  public CompletableFuture<?> pushFile(
      int memberId, String hash, byte[] content, long retainedVersion) {
    CompletableFuture<HttpResponse<byte[]>> response =
        startRequest(
            memberId,
            "PUT",
            "files/" + hash + "?retained-version=" + retainedVersion,
            content,
            TRANSFER_TIMEOUT);
    CompletableFuture<byte[]> push = response.thenApply(PeerClient::checkStatus);
    var unused =
        push.whenComplete(
            (body, failure) -> response.completeExceptionally(new CancellationException()));
    return push;
  }

  /** Asks all peers at once who has the file, so that one that is paused delays nothing. */
  @Override
  public byte[] fetchFile(String hash) throws IOException, InterruptedException {
    BlockingQueue<OptionalInt> holderIds = new LinkedBlockingQueue<>();
    for (int peerId : membership.listPeerIds()) {
      var unused =
          startRequest(peerId, "HEAD", "files/" + hash, new byte[0], QUERY_TIMEOUT)
              .thenApply(PeerClient::checkStatus)
              .whenComplete(
                  (body, failure) ->
                      holderIds.add(
                          failure == null ? OptionalInt.of(peerId) : OptionalInt.empty()));
    }
    IOException failure = new IOException("no reachable coordinator has the file " + hash);
    for (int count = 1; count < membership.memberCount(); count++) {
      OptionalInt holderId = holderIds.take();
      try {
        if (holderId.isPresent()) {
          return fetchBytes(holderId.getAsInt(), "files/" + hash, TRANSFER_TIMEOUT);
        }
      } catch (IOException exception) {
        failure = exception;
      }
    }
    throw failure;
  }

  @Override
  public long fetchVersion(int memberId) throws IOException, InterruptedException {
    return Codec.decodeValue(fetchBytes(memberId, "version", QUERY_TIMEOUT), Long.class);
  }

  /**
   * Keeps connections to each peer open, so that the first requests after an election do not queue
   * behind the TLS handshakes of workers. Concurrent requests each take their own connection.
   */
  void refreshConnections(PeerContacts contacts) {
    for (int peerId : membership.listPeerIds()) {
      contacts.recordProbe(peerId);
      for (int count = 0; count < STANDBY_CONNECTION_COUNT; count++) {
        var unused =
            startRequest(
                    HttpRequest.newBuilder(urls.get(peerId).resolve("/health")), TRANSFER_TIMEOUT)
                .thenRun(() -> contacts.recordAnswer(peerId));
      }
    }
  }

  private byte[] fetchBytes(int memberId, String path, Duration timeout)
      throws IOException, InterruptedException {
    return readBody(
        waitForResponse(
            startRequest(memberId, "GET", path, new byte[0], timeout), new CompletableFuture<>()));
  }

  Scheduler.Cycle forwardBatch(Leadership leadership, Scheduler.Batch batch)
      throws IOException, InterruptedException {
    return Codec.decodeValue(
        readBody(
            waitForResponse(
                startRequest(
                    leadership.leaderId(),
                    "POST",
                    "cycles?member=" + membership.memberId(),
                    Codec.encodeValue(batch),
                    TRANSFER_TIMEOUT),
                leadership.end())),
        Scheduler.Cycle.class);
  }

  /**
   * Sends a client's request, with the client's own credentials, to the leader. {@code timeout}
   * ends with the response's head, and {@code body} receives the rest.
   */
  HttpResponse<?> forwardRequest(
      Leadership leadership,
      HttpRequest.Builder request,
      String pathAndQuery,
      Duration timeout,
      StreamedBody body)
      throws IOException, InterruptedException {
    return waitForResponse(
        startRequest(
            request.uri(URI.create(urls.get(leadership.leaderId()) + pathAndQuery)),
            timeout,
            head -> body),
        leadership.end());
  }

  private CompletableFuture<HttpResponse<byte[]>> startRequest(
      int memberId, String method, String path, byte[] body, Duration timeout) {
    return startRequest(
        HttpRequest.newBuilder(urls.get(memberId).resolve(PeerRoutes.PATH_PREFIX + path))
            .header("Authorization", token.formatHeader())
            .header(CoordinatorClient.CHECKER_HEADER, checkerId)
            .method(method, HttpTransfer.createPublisher(body, () -> {})),
        timeout);
  }

  private CompletableFuture<HttpResponse<byte[]>> startRequest(
      HttpRequest.Builder request, Duration timeout) {
    return startRequest(request, timeout, HttpResponse.BodyHandlers.ofByteArray());
  }

  /** The timeout of the HTTP client itself would not cover the body of the response. */
  private <T> CompletableFuture<HttpResponse<T>> startRequest(
      HttpRequest.Builder request, Duration timeout, HttpResponse.BodyHandler<T> bodyHandler) {
    CompletableFuture<HttpResponse<T>> exchange =
        httpClient.sendAsync(request.build(), bodyHandler);
    CompletableFuture<HttpResponse<T>> response =
        exchange.copy().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    var unused =
        response.exceptionally(
            failure -> {
              exchange.cancel(true);
              return null;
            });
    return response;
  }

  /** Abandons the request once {@code abort} completes. */
  private static <T> HttpResponse<T> waitForResponse(
      CompletableFuture<HttpResponse<T>> response, CompletableFuture<?> abort)
      throws IOException, InterruptedException {
    try {
      CompletableFuture.anyOf(response, abort).get();
      if (!response.isDone()) {
        throw new IOException("the leader changed");
      }
      return response.get();
    } catch (ExecutionException exception) {
      throw new IOException("a coordinator did not answer", exception.getCause());
    } finally {
      response.completeExceptionally(new CancellationException());
    }
  }

  private static byte[] checkStatus(HttpResponse<byte[]> response) {
    try {
      return readBody(response);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static byte[] readBody(HttpResponse<byte[]> response) throws IOException {
    if (response.statusCode() != 200) {
      throw new IOException(
          response.uri()
              + " answered "
              + response.statusCode()
              + ": "
              + new String(response.body(), StandardCharsets.UTF_8));
    }
    return response.body();
  }
}
