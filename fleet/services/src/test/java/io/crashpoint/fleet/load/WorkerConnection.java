package io.crashpoint.fleet.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * One worker's own HTTP connection, so that a coordinator has as many connections and TLS
 * handshakes as in a fleet. A shared HTTP client would pool them. Only {@code eventLoop} uses it.
 */
final class WorkerConnection {
  record Response(int status, byte[] body) {}

  private static final Pattern HEAD =
      Pattern.compile("(?is)HTTP/1.1 (\\d+).*?content-length: (\\d+).*?\r\n\r\n");

  private final EventLoop eventLoop;
  private final SSLContext tls;
  private final String headers;
  private Channel channel;
  private URI connectedUrl;

  /** Also after a timeout, which like the real client leaves the connection open. */
  private boolean awaitsResponse;

  private CompletableFuture<Response> response;

  WorkerConnection(EventLoop eventLoop, SSLContext tls, String headers) {
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.headers = headers;
  }

  CompletableFuture<Response> sendRequest(
      URI url, String methodAndPath, byte[] body, Duration timeout) {
    if (awaitsResponse) {
      connectedUrl = null;
    }
    CompletableFuture<Response> pending = new CompletableFuture<>();
    response = pending;
    awaitsResponse = true;
    byte[] head =
        "%s HTTP/1.1\r\nHost: %s\r\n%sContent-Length: %d\r\n\r\n"
            .formatted(methodAndPath, url.getAuthority(), headers, body.length)
            .getBytes(StandardCharsets.US_ASCII);
    if (channel != null && channel.isActive() && url.equals(connectedUrl)) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(head, body));
    } else {
      openChannel(url)
          .addListener(
              (ChannelFutureListener)
                  opened -> opened.channel().writeAndFlush(Unpooled.wrappedBuffer(head, body)));
    }
    Future<?> timer =
        eventLoop.schedule(
            () -> {
              pending.completeExceptionally(new TimeoutException(url + " timed out"));
            },
            timeout.toMillis(),
            TimeUnit.MILLISECONDS);
    return pending.whenComplete((answer, failure) -> timer.cancel(false));
  }

  private ChannelFuture openChannel(URI url) {
    Channel previous = channel;
    ChannelFuture opened =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel created) {
                    if (url.getScheme().equals("https")) {
                      SSLEngine engine = tls.createSSLEngine();
                      engine.setUseClientMode(true);
                      created.pipeline().addLast(new SslHandler(engine));
                    }
                    created.pipeline().addLast(new ResponseDecoder());
                  }
                })
            .connect(url.getHost(), url.getPort());
    channel = opened.channel();
    connectedUrl = url;
    if (previous != null) {
      previous.close();
    }
    channel
        .closeFuture()
        .addListener(
            closed -> {
              if (channel == opened.channel()) {
                response.completeExceptionally(new IOException(url + " did not answer"));
              }
            });
    return opened;
  }

  private final class ResponseDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      Matcher head = HEAD.matcher(input.toString(StandardCharsets.ISO_8859_1));
      if (head.lookingAt()
          && input.readableBytes() >= head.end() + Integer.parseInt(head.group(2))) {
        byte[] body = new byte[Integer.parseInt(head.group(2))];
        input.skipBytes(head.end()).readBytes(body);
        awaitsResponse = false;
        response.complete(new Response(Integer.parseInt(head.group(1)), body));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
