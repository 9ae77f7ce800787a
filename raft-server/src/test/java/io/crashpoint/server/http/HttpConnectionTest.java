package io.crashpoint.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.transport.ForwardingProofs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpConnectionTest {
  /** 256 bytes for each connection, and one request of the largest size. */
  private final ClientLimits limits = new ClientLimits(512 << 10);

  private final List<String> targets = new ArrayList<>();
  private final CompletableFuture<Void> apiReady = new CompletableFuture<>();
  private AccessToken token;
  private RequestAuthenticator authenticator;
  private EmbeddedChannel channel;

  @BeforeEach
  void openConnection(@TempDir Path directory) throws IOException {
    token = AccessToken.readOrCreateFile(directory.resolve("token"));
    authenticator = new RequestAuthenticator(token);
    channel = createChannel();
  }

  @Test
  void suspendsReadingAndAnswersAllPipelinedRequests() {
    sendText(channel, formatRequest("/a", "", "x").repeat(100));
    assertThat(channel.config().isAutoRead()).isFalse();
    assertThat(targets).hasSize(1);
    assertThat(readStatuses(channel)).hasSize(100).containsOnly(200);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void ordersRefusalsAndNeverExecutesTheirBodies() {
    String innerRequest = formatRequest("/inner", "", "");
    sendText(
        channel,
        formatRequest("/a", "", "x")
            + formatRequest("/oversized", "", innerRequest.repeat(1000))
            + formatRequest("/b", "", "x")
            + formatRequest("/c", "Expect: other\r\n", innerRequest).repeat(2));
    assertThat(readStatuses(channel)).containsExactly(200, 413, 200, 417);
    assertThat(targets).containsExactly("/a", "/b");
  }

  @ParameterizedTest
  @CsvSource({
    "If-Match: \"tag\", 400",
    "if-none-match: *, 400",
    "'If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 GMT', 400",
    "Content-Range: bytes 6-9/10, 400",
    "Transfer-Encoding: gzip, 400",
    "Content-Encoding: gzip, 415"
  })
  void refusesWriteWithUnsupportedHeader(String header, int expectedStatus) {
    for (String method : List.of("PUT", "DELETE", "POST")) {
      EmbeddedChannel connection = createChannel();
      sendText(connection, formatChunkedRequest(method, header));
      assertThat(readStatuses(connection)).as(method).containsExactly(expectedStatus);
    }
    assertThat(targets).isEmpty();
  }

  @Test
  void acceptsConditionalReadAndUnencodedWrite() {
    sendText(
        channel,
        formatChunkedRequest("GET", "If-None-Match: \"tag\"")
            + formatChunkedRequest("PUT", "Content-Encoding: Identity"));
    assertThat(readStatuses(channel)).containsExactly(200, 200);
  }

  private String formatChunkedRequest(String method, String header) {
    return formatRequest("/a", header + "\r\n", "")
            .replaceFirst("PUT", method)
            .replace("Content-Length: 0", "Transfer-Encoding: Chunked")
        + "1\r\nx\r\n0\r\n\r\n";
  }

  @Test
  void checksTokenBeforeExpectationAndSize() {
    sendText(
        channel, "PUT /a HTTP/1.1\r\nExpect: other\r\nContent-Length: 99999\r\n\r\n".repeat(2));
    assertThat(readStatuses(channel)).containsExactly(401);
  }

  @Test
  void restartsTimeoutWhenUploadBegins() {
    String request = formatRequest("/a", "Expect: 100-continue\r\n", "x");
    channel.advanceTimeBy(HttpConnection.IDLE_TIMEOUT_SECONDS - 10, TimeUnit.SECONDS);
    sendText(channel, request.substring(0, request.length() - 1));
    channel.advanceTimeBy(20, TimeUnit.SECONDS);
    assertThat(readStatuses(channel)).containsExactly(100);
    sendText(channel, "x");
    assertThat(readStatuses(channel)).containsExactly(200);
    channel.advanceTimeBy(HttpConnection.IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void largeRequestWaitsForPermitOrGets503() {
    EmbeddedChannel expiring = createChannel();
    EmbeddedChannel waiting = createChannel();
    String request = formatRequest("/" + "a".repeat(1000), "", "x");
    List.of(channel, expiring, waiting)
        .forEach(sender -> sendText(sender, request.substring(0, 500)));
    expiring.advanceTimeBy(HttpConnection.PERMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(readStatuses(expiring)).containsExactly(503);
    expiring.finishAndReleaseAll();
    waiting.runPendingTasks();
    assertThat(waiting.config().isAutoRead()).isFalse();

    channel.finishAndReleaseAll();
    waiting.runPendingTasks();
    assertThat(waiting.config().isAutoRead()).isTrue();
    sendText(waiting, request.substring(500));
    assertThat(readStatuses(waiting)).containsExactly(200);
  }

  @Test
  void pausedUploadsReserveOnlyTheirOwnSize() {
    String request = formatRequest("/a", "", "x".repeat(20_000));
    List<EmbeddedChannel> uploads = Stream.generate(this::createChannel).limit(9).toList();
    for (EmbeddedChannel upload : uploads) {
      sendText(upload, request.substring(0, 500));
      upload.runPendingTasks();
    }
    assertThat(uploads.subList(0, 8)).allMatch(upload -> upload.config().isAutoRead());
    assertThat(uploads.get(8).config().isAutoRead()).isFalse();

    for (EmbeddedChannel upload : uploads) {
      sendText(upload, request.substring(500));
      assertThat(readStatuses(upload)).containsExactly(200);
    }
  }

  @Test
  void requestLosesPermitOnlyIfItStallsWhileAnotherWaits() {
    String request = formatRequest("/" + "a".repeat(5000), "", "x");
    sendText(channel, request.substring(0, 500));
    channel.advanceTimeBy(HttpConnection.PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
    assertThat(readStatuses(channel)).isEmpty();
    EmbeddedChannel waiting = createChannel();
    sendText(waiting, request.substring(0, 500));
    sendText(waiting, request.substring(500));
    sendText(channel, request.substring(500, 2000));
    channel.advanceTimeBy(HttpConnection.PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
    assertThat(readStatuses(channel)).isEmpty();
    assertThat(readStatuses(waiting)).isEmpty();

    channel.advanceTimeBy(HttpConnection.PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
    channel.runPendingTasks();

    assertThat(readStatuses(channel)).containsExactly(503);
    assertThat(readStatuses(waiting)).containsExactly(200);
  }

  @Test
  void unreadResponseHoldsNoPermit() {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    String request = formatRequest("/" + "a".repeat(5000), "", "x");
    sendText(channel, request.substring(0, 500));
    sendText(channel, request.substring(500));
    assertThat(readStatuses(channel)).isEmpty();
    EmbeddedChannel other = createChannel();
    sendText(other, request.substring(0, 500));
    sendText(other, request.substring(500));

    assertThat(readStatuses(other)).containsExactly(200);
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void idleConnectionRetainsNoResponse() {
    List<WeakReference<ApiResponse>> responses = new ArrayList<>();
    EmbeddedChannel client =
        createChannel(
            request -> {
              ApiResponse response = ApiResponse.createValue(200, new byte[1]);
              responses.add(new WeakReference<>(response));
              return CompletableFuture.completedFuture(response);
            });
    sendText(client, formatRequest("/a", "", "x"));
    assertThat(readStatuses(client)).containsExactly(200);

    System.gc();

    assertThat(responses.get(0).get()).isNull();
    assertThat(client.isOpen()).isTrue();
  }

  @Test
  void errorResponseTruncatesLongMessage() {
    ApiResponse response = ApiResponse.createError(400, "unexpected " + "\1".repeat(65_536));
    assertThat(response.body()).hasSizeLessThan(8192).asString().contains("unexpected");
  }

  @Test
  void abortedRequestKeepsPermitUntilItIsAnswered() {
    String request = formatRequest("/" + "a".repeat(5000), "", "x");
    sendText(channel, request.substring(0, 500));
    sendText(channel, request.substring(500));
    channel.finishAndReleaseAll();
    EmbeddedChannel waiting = createChannel();
    sendText(waiting, request.substring(0, 500));
    sendText(waiting, request.substring(500));

    assertThat(targets).hasSize(1);
    assertThat(readStatuses(waiting)).containsExactly(200);
  }

  @Test
  void abortedRequestCountsAsConnectionUntilItIsAnswered() {
    String request = formatRequest("/a", "", "x");
    for (int count = 0; count <= ClientLimits.MAX_CONNECTION_COUNT; count++) {
      EmbeddedChannel client = createChannel();
      sendText(client, request);
      client.finishAndReleaseAll();
    }
    assertThat(targets).hasSize(ClientLimits.MAX_CONNECTION_COUNT);

    apiReady.complete(null);
    EmbeddedChannel client = createChannel();
    sendText(client, request);
    assertThat(readStatuses(client)).containsExactly(200);
  }

  @ParameterizedTest
  @CsvSource({"98, 200", "99, 400"})
  void limitsHeaderCount(int extraHeaderCount, int expectedStatus) {
    sendText(channel, formatRequest("/a", "a:b\r\n".repeat(98), "x"));
    sendText(channel, formatRequest("/a", "a:b\r\n".repeat(extraHeaderCount), "x"));
    assertThat(readStatuses(channel)).containsExactly(200, expectedStatus);
  }

  @Test
  void connectionLimitEvictsOnlyUnauthenticatedConnections() {
    String request = formatRequest("/a", "", "x");
    sendText(channel, "PUT /a");
    for (int count = 0; count <= ClientLimits.MAX_CONNECTION_COUNT; count++) {
      EmbeddedChannel client = createChannel();
      sendText(client, request);
      assertThat(readStatuses(client))
          .containsExactly(count < ClientLimits.MAX_CONNECTION_COUNT ? 200 : 503);
    }

    assertThat(readStatuses(channel)).containsExactly(503);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void requestProofExpiresWithPeerConnection() {
    EmbeddedChannel peerChannel = new EmbeddedChannel();
    authenticator.acceptProofs(new ForwardingProofs("request", "response"), peerChannel);
    String request = "GET /a HTTP/1.1\r\nCrashpoint-Forwarded: request\r\n\r\n";
    sendText(channel, request);
    assertThat(readStatuses(channel)).containsExactly(200);

    peerChannel.finishAndReleaseAll();
    sendText(channel, request);

    assertThat(readStatuses(channel)).containsExactly(401);
  }

  private EmbeddedChannel createChannel() {
    return createChannel(this::handleRequest);
  }

  private EmbeddedChannel createChannel(Function<ApiRequest, CompletableFuture<ApiResponse>> api) {
    EmbeddedChannel created = new EmbeddedChannel();
    created.freezeTime();
    created.pipeline().addLast(new HttpConnection(api, authenticator, limits, () -> {}));
    return created;
  }

  private CompletableFuture<ApiResponse> handleRequest(ApiRequest request) {
    targets.add(request.uri());
    return apiReady.thenApply(ready -> ApiResponse.createValue(200, new byte[0]));
  }

  private String formatRequest(String target, String headers, String body) {
    return "PUT %s HTTP/1.1\r\nAuthorization: %s\r\n%sContent-Length: %s\r\n\r\n%s"
        .formatted(target, token.formatHeader(), headers, body.length(), body);
  }

  private static void sendText(EmbeddedChannel sender, String text) {
    sender.writeInbound(Unpooled.copiedBuffer(text, StandardCharsets.ISO_8859_1));
  }

  private List<Integer> readStatuses(EmbeddedChannel receiver) {
    apiReady.complete(null);
    receiver.runPendingTasks();
    List<Integer> statuses = new ArrayList<>();
    for (ByteBuf bytes = receiver.readOutbound(); bytes != null; bytes = receiver.readOutbound()) {
      String text = bytes.toString(StandardCharsets.ISO_8859_1);
      bytes.release();
      if (text.startsWith("HTTP/1.1 ")) {
        statuses.add(Integer.parseInt(text.substring(9, 12)));
      }
    }
    return statuses;
  }
}
