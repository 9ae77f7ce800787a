package io.crashpoint.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client connection. It decodes a request only after it has written the previous response, and
 * suspends reading meanwhile, so TCP holds back a client that pipelines or does not read.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** Applies separately to the wait for a request, to its upload, and to its response. */
  public static final int IDLE_TIMEOUT_SECONDS = 120;

  public static final String LEADER_HEADER = "Crashpoint-Leader";
  static final int PERMIT_TIMEOUT_SECONDS = 10;
  static final int PROGRESS_INTERVAL_SECONDS = 2;
  private static final int MIN_PROGRESS_BYTES = 1024;
  private static final int LINGER_TIMEOUT_SECONDS = 5;

  private enum State {
    READING,
    WAITING_FOR_PERMIT,
    RESPONDING,
    /** The response is written; the rest of a refused body is still to be skipped. */
    ANSWERED,
    CLOSING
  }

  private final Function<ApiRequest, CompletableFuture<ApiResponse>> api;
  private final RequestAuthenticator authenticator;
  private final ClientLimits limits;
  private final Runnable onAdmitted;
  private State state = State.READING;
  private RequestReader reader;
  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private boolean inputClosed;
  private @Nullable CompletableFuture<Void> permit;
  private @Nullable Future<?> timer;
  private @Nullable Future<?> progressTimer;

  /** A request counts in {@link #limits} until this completes, even if its client disconnects. */
  private CompletableFuture<Void> apiCall = CompletableFuture.completedFuture(null);

  HttpConnection(
      Function<ApiRequest, CompletableFuture<ApiResponse>> api,
      RequestAuthenticator authenticator,
      ClientLimits limits,
      Runnable onAdmitted) {
    this.api = api;
    this.authenticator = authenticator;
    reader = new RequestReader(authenticator);
    this.limits = limits;
    this.onAdmitted = onAdmitted;
  }

  /**
   * Serves {@code api} and runs {@code onAdmitted}, if {@code limits} allows another connection.
   */
  public static void addHandlers(
      ChannelPipeline pipeline,
      HttpApi api,
      RequestAuthenticator authenticator,
      ClientLimits limits,
      Runnable onAdmitted) {
    pipeline.addLast(new HttpConnection(api::handleRequest, authenticator, limits, onAdmitted));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    // A client may close its sending half and still expect the responses.
    context.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    context.pipeline().addFirst(new HttpResponseEncoder());
    Runnable evictAction = () -> context.executor().execute(() -> evictConnection(context));
    if (limits.addConnection(this, evictAction)) {
      context
          .channel()
          .closeFuture()
          .addListener(future -> apiCall.thenRun(() -> limits.removeConnection(this)));
      onAdmitted.run();
      restartTimer(context, IDLE_TIMEOUT_SECONDS);
    } else {
      refuseConnection(context);
    }
  }

  private void refuseConnection(ChannelHandlerContext context) {
    String message = ClientLimits.MAX_CONNECTION_COUNT + " connections are already open";
    sendResponse(context, ApiResponse.createError(503, message), false);
  }

  /** The connection no longer counts in any limit, so it must not linger. */
  private void evictConnection(ChannelHandlerContext context) {
    if (state == State.READING || state == State.WAITING_FOR_PERMIT) {
      refuseConnection(context);
    }
    context.close();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    discardInput();
    cancelTimer();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.CLOSING) {
      ReferenceCountUtil.release(message);
      return;
    }
    if (countRequestBytes() == 0) {
      restartTimer(context, IDLE_TIMEOUT_SECONDS);
    }
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    processInput(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputClosed = true;
      processInput(context);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private long countRequestBytes() {
    return reader.getByteCount() + input.readableBytes();
  }

  private void processInput(ChannelHandlerContext context) {
    if (state == State.ANSWERED) {
      finishRequest(context);
    }
    if (state == State.READING) {
      readRequest(context);
    }
    if (input.isReadable()) {
      input.discardSomeReadBytes();
    } else {
      releaseInput();
    }
    if (inputClosed && state != State.RESPONDING) {
      context.close();
    }
    boolean suspended =
        state == State.WAITING_FOR_PERMIT || (state == State.RESPONDING && input.isReadable());
    context.channel().config().setAutoRead(!suspended);
  }

  private void readRequest(ChannelHandlerContext context) {
    reader.readBytes(context, input);
    if (reader.isAuthenticated() && !limits.markAuthenticated(this)) {
      // The eviction is already queued on this event loop.
      return;
    }
    ApiResponse refusal = reader.findRefusal();
    if (refusal != null) {
      sendResponse(context, refusal, refusal.status() == 413 && reader.allowsNextRequest());
    } else if (reader.isComplete()) {
      state = State.RESPONDING;
      cancelTimer();
      apiCall =
          api.apply(reader.createRequest())
              .thenAccept(
                  response ->
                      runInState(
                          context,
                          State.RESPONDING,
                          () -> sendResponse(context, response, reader.allowsNextRequest())));
    } else {
      if (reader.takeContinueExpectation()) {
        context.writeAndFlush(
            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
      }
      if (permit == null && countRequestBytes() > limits.bytesPerConnection) {
        waitForPermit(context);
      }
    }
  }

  private void waitForPermit(ChannelHandlerContext context) {
    state = State.WAITING_FOR_PERMIT;
    restartTimer(context, PERMIT_TIMEOUT_SECONDS);
    permit = limits.largeRequestPermits.requestPermit(reader.estimateMemoryBytes());
    permit.thenRun(
        () ->
            runInState(
                context,
                State.WAITING_FOR_PERMIT,
                () -> {
                  startReading(context);
                  scheduleProgressCheck(context);
                }));
  }

  /** Takes the permit from a stalled request once another request waits for one. */
  private void scheduleProgressCheck(ChannelHandlerContext context) {
    long requiredBytes = countRequestBytes() + MIN_PROGRESS_BYTES;
    Runnable check =
        () -> {
          if (state == State.READING
              && countRequestBytes() < requiredBytes
              && limits.largeRequestPermits.hasWaiters()) {
            String message = "this large request stalled while others were waiting; retry";
            sendResponse(context, ApiResponse.createError(503, message), false);
          } else {
            scheduleProgressCheck(context);
          }
        };
    progressTimer = context.executor().schedule(check, PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  private void startReading(ChannelHandlerContext context) {
    state = State.READING;
    restartTimer(context, IDLE_TIMEOUT_SECONDS);
  }

  private void sendResponse(
      ChannelHandlerContext context, ApiResponse response, boolean keepAlive) {
    state = State.RESPONDING;
    restartTimer(context, IDLE_TIMEOUT_SECONDS);
    if (permit != null && reader.isComplete()) {
      // A client that reads slowly must not keep the permit.
      reader.discardContent();
      releasePermit();
    }
    Runnable onWritten = keepAlive ? () -> state = State.ANSWERED : () -> closeOutput(context);
    FullHttpResponse message = response.createMessage(keepAlive, !reader.isHeadRequest());
    if (reader.getResponseProof() != null) {
      message.headers().set(LeaderForwarder.FORWARDED_HEADER, reader.getResponseProof());
    }
    context
        .writeAndFlush(message)
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
        .addListener(future -> runInState(context, State.RESPONDING, onWritten));
  }

  private void finishRequest(ChannelHandlerContext context) {
    reader.readBytes(context, input);
    if (!reader.allowsNextRequest()) {
      closeOutput(context);
    } else if (reader.isComplete()) {
      releaseRequest();
      startReading(context);
    }
  }

  /** A close with unread input would reset the connection, and the client could lose a response. */
  private void closeOutput(ChannelHandlerContext context) {
    discardInput();
    restartTimer(context, LINGER_TIMEOUT_SECONDS);
    if (context.channel() instanceof DuplexChannel channel) {
      channel.shutdownOutput();
    }
  }

  /** Runs {@code action} as a new task of the event loop, and then continues with the input. */
  private void runInState(ChannelHandlerContext context, State expectedState, Runnable action) {
    context
        .executor()
        .execute(
            () -> {
              if (state == expectedState && context.channel().isActive()) {
                action.run();
                processInput(context);
              }
            });
  }

  private void restartTimer(ChannelHandlerContext context, int timeoutSeconds) {
    cancelTimer();
    timer =
        context.executor().schedule(() -> handleTimeout(context), timeoutSeconds, TimeUnit.SECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void handleTimeout(ChannelHandlerContext context) {
    if (state == State.WAITING_FOR_PERMIT) {
      String message = "too many large requests are in progress; retry";
      sendResponse(context, ApiResponse.createError(503, message), false);
    } else {
      context.close();
    }
  }

  private void discardInput() {
    state = State.CLOSING;
    releaseRequest();
    releaseInput();
  }

  private void releaseRequest() {
    reader = new RequestReader(authenticator);
    releasePermit();
  }

  private void releasePermit() {
    if (permit != null) {
      // The buffer has grown to the size of the request line.
      ByteBuf remainder = input.copy();
      input.release();
      input = remainder;
      CompletableFuture<Void> heldPermit = permit;
      apiCall.thenRun(() -> limits.largeRequestPermits.releasePermit(heldPermit));
      permit = null;
    }
    if (progressTimer != null) {
      progressTimer.cancel(false);
    }
  }

  private void releaseInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }
}
