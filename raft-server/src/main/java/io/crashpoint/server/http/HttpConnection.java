package io.crashpoint.server.http;

import io.crashpoint.launcher.AccessToken;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client connection: authenticates and bounds its requests, and answers them in order. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  public static final int MAX_CONNECTION_COUNT = 1024;
  public static final int IDLE_TIMEOUT_SECONDS = 120;
  public static final String LEADER_HEADER = "Crashpoint-Leader";
  static final int MAX_VALUE_BYTES = 64 << 10;

  /** Fits a percent-encoded key and expected value of the largest size. */
  private static final int MAX_REQUEST_LINE_BYTES = 4 * MAX_VALUE_BYTES;

  private static final int MAX_PIPELINED_REQUESTS = 16;

  private final Function<ApiRequest, CompletableFuture<ApiResponse>> api;
  private final AccessToken token;
  private final boolean admitted;
  private final Deque<Runnable> pendingRequests = new ArrayDeque<>();
  private boolean inputClosed;

  private HttpConnection(
      Function<ApiRequest, CompletableFuture<ApiResponse>> api,
      AccessToken token,
      boolean admitted) {
    this.api = api;
    this.token = token;
    this.admitted = admitted;
  }

  /** Serves {@code api} on {@code pipeline}, if {@code connectionPermits} has a permit left. */
  public static void addHandlers(
      ChannelPipeline pipeline, HttpApi api, AccessToken token, Semaphore connectionPermits) {
    boolean admitted = connectionPermits.tryAcquire();
    if (admitted) {
      pipeline.channel().closeFuture().addListener(future -> connectionPermits.release());
    }
    // A client may close its sending half and still expect the responses.
    pipeline.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    pipeline.addLast(
        new HttpServerCodec(
            new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
        new HttpServerKeepAliveHandler(),
        new BodyAggregator(),
        // It follows the aggregator, so that only a complete request counts as activity.
        new ReadTimeoutHandler(admitted ? IDLE_TIMEOUT_SECONDS : 1),
        new HttpConnection(api::handleRequest, token, admitted));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (pendingRequests.size() == MAX_PIPELINED_REQUESTS) {
      context.close();
      return;
    }
    ApiResponse refusal = findRefusal(request);
    if (refusal == null) {
      ApiRequest apiRequest =
          new ApiRequest(
              request.method().name(),
              request.uri(),
              ByteBufUtil.getBytes(request.content()),
              request.headers().contains(LeaderForwarder.FORWARDED_HEADER));
      pendingRequests.addLast(
          () ->
              api.apply(apiRequest)
                  .thenAcceptAsync(
                      response -> sendResponse(context, response, true), context.executor()));
    } else {
      pendingRequests.addLast(() -> sendResponse(context, refusal, false));
    }
    if (pendingRequests.size() == 1) {
      pendingRequests.getFirst().run();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    inputClosed |= event instanceof ChannelInputShutdownEvent;
    if (inputClosed && pendingRequests.isEmpty()) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private @Nullable ApiResponse findRefusal(FullHttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return ApiResponse.createError(
          400, "malformed request: " + request.decoderResult().cause().getMessage());
    }
    if (!token.matchesHeader(request.headers().get(HttpHeaderNames.AUTHORIZATION))) {
      return ApiResponse.createError(
          401, "send the header 'Authorization: Bearer TOKEN' with the cluster's token");
    }
    return admitted
        ? null
        : ApiResponse.createError(503, MAX_CONNECTION_COUNT + " connections are already open");
  }

  private void sendResponse(
      ChannelHandlerContext context, ApiResponse response, boolean keepAlive) {
    context
        .writeAndFlush(convertResponse(response, keepAlive))
        .addListener(
            future -> {
              if (!future.isSuccess()
                  || !keepAlive
                  || (inputClosed && pendingRequests.size() == 1)) {
                context.close();
                return;
              }
              pendingRequests.removeFirst();
              if (!pendingRequests.isEmpty() && context.channel().isActive()) {
                pendingRequests.getFirst().run();
              }
            });
  }

  private static FullHttpResponse convertResponse(ApiResponse response, boolean keepAlive) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    HttpHeaders headers = message.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, response.contentType());
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
    if (response.leaderUrl() != null) {
      headers.set(LEADER_HEADER, response.leaderUrl());
    }
    if (response.status() == 401) {
      headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    HttpUtil.setKeepAlive(message, keepAlive);
    return message;
  }

  /** Names the limit when it refuses a body; Netty's own 413 response is empty. */
  private static final class BodyAggregator extends HttpObjectAggregator {
    BodyAggregator() {
      super(MAX_VALUE_BYTES);
    }

    @Override
    protected @Nullable Object newContinueResponse(
        HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
      return isContentLengthInvalid(start, maxContentLength)
          ? null
          : super.newContinueResponse(start, maxContentLength, pipeline);
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage message) {
      HttpConnection connection = context.pipeline().get(HttpConnection.class);
      if (!connection.pendingRequests.isEmpty()) {
        context.close();
        return;
      }
      // The connection stays open and the body is discarded: closing it with unread bytes would
      // reset it, and the client could lose this response.
      context.writeAndFlush(
          convertResponse(
              ApiResponse.createError(413, "the body exceeds " + MAX_VALUE_BYTES + " bytes"),
              !HttpUtil.is100ContinueExpected(message)));
    }
  }
}
