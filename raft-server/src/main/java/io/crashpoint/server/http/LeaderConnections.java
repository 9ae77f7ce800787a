package io.crashpoint.server.http;

import io.crashpoint.transport.NodeAddress;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.net.ConnectException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Pooled HTTP connections to other nodes, which never repeat a request. They have an event loop of
 * their own, because the resolution of a name blocks it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel.
final class LeaderConnections {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int MAX_RESPONSE_BYTES = 16 << 20;
  private static final AttributeKey<String> PROOF = AttributeKey.valueOf("request-proof");

  record Response(int status, HttpHeaders headers, byte[] body) {}

  private final EventLoop eventLoop =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("forwarder", true), NioIoHandler.newFactory())
          .next();
  private final Map<NodeAddress, ChannelPool> pools = new HashMap<>();
  private final Map<NodeAddress, String> latestProofs = new HashMap<>();

  Executor getExecutor() {
    return eventLoop;
  }

  /**
   * Sends {@code request} to {@code address}. The result fails with a {@link ConnectException} only
   * if nothing was sent. Its cancellation closes the connection.
   */
  CompletableFuture<Response> sendRequest(NodeAddress address, ApiRequest request, String proof) {
    CompletableFuture<Response> response = new CompletableFuture<>();
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.uri(),
            Unpooled.wrappedBuffer(request.body()));
    message
        .headers()
        .set(HttpHeaderNames.HOST, address.toString())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length)
        .set(LeaderForwarder.FORWARDED_HEADER, proof);
    eventLoop.execute(
        () -> {
          latestProofs.put(address, proof);
          ChannelPool pool = pools.computeIfAbsent(address, this::createPool);
          FutureListener<Channel> sender =
              acquisition -> {
                if (!acquisition.isSuccess()) {
                  response.completeExceptionally(
                      new ConnectException(acquisition.cause().toString()));
                } else if (response.isDone()) {
                  pool.release(acquisition.getNow());
                } else {
                  Channel channel = acquisition.getNow();
                  channel.pipeline().get(Exchange.class).startExchange(channel, pool, response);
                  channel
                      .writeAndFlush(message)
                      .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                }
              };
          pool.acquire().addListener(sender);
        });
    return response;
  }

  private ChannelPool createPool(NodeAddress address) {
    return new SimpleChannelPool(
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            // The source port may be that of a stopped node, which must be able to restart.
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .remoteAddress(address.host(), address.port()),
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            channel.attr(PROOF).set(latestProofs.get(address));
            channel
                .pipeline()
                .addLast(
                    new HttpClientCodec(),
                    new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                    new Exchange());
          }
        },
        channel -> eventLoop.newSucceededFuture(isCurrent(channel, address)),
        /* releaseHealthCheck= */ false);
  }

  /**
   * An idle connection has no keep-alive. The peer connection has one, and gets a new proof when it
   * is replaced. A connection from before that may be half-open.
   */
  private boolean isCurrent(Channel channel, NodeAddress address) {
    return channel.isActive() && channel.attr(PROOF).get().equals(latestProofs.get(address));
  }

  /** Receives the response to the one request that a connection carries at a time. */
  private static final class Exchange extends SimpleChannelInboundHandler<FullHttpResponse> {
    private @Nullable CompletableFuture<Response> response;
    private Runnable releaseAction = () -> {};

    void startExchange(Channel channel, ChannelPool pool, CompletableFuture<Response> started) {
      response = started;
      releaseAction = () -> pool.release(channel);
      started.whenComplete(
          (result, failure) -> {
            if (failure != null) {
              channel.close();
            }
          });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
      CompletableFuture<Response> finished = response;
      if (finished == null || message.decoderResult().isFailure()) {
        context.close();
        return;
      }
      response = null;
      boolean delivered =
          finished.complete(
              new Response(
                  message.status().code(),
                  message.headers(),
                  ByteBufUtil.getBytes(message.content())));
      if (delivered && HttpUtil.isKeepAlive(message)) {
        releaseAction.run();
      } else {
        context.close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (response != null) {
        response.completeExceptionally(new IOException("the connection to the leader closed"));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
