package io.crashpoint.fleet.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/**
 * One worker's own HTTP connections to one coordinator, so that a coordinator has as many
 * connections and TLS handshakes as in a fleet. A shared HTTP client would pool them. Only {@code
 * eventLoop} uses it.
 */
final class WorkerConnection {
  record Response(int status, byte[] body) {}

  private static final long LINGER_SECONDS = 30;
  private static final Pattern HEAD =
      Pattern.compile("(?is)HTTP/1.1 (\\d+).*?content-length: (\\d+).*?\r\n\r\n");

  private final URI url;
  private final EventLoop eventLoop;
  private final SSLContext tls;
  private final Executor handshakePool;
  private final String headers;

  /** Like the real client's pool: a request that has timed out keeps its connection. */
  private final Deque<Channel> idleChannels = new ArrayDeque<>();

  private final Map<Channel, CompletableFuture<Response>> responses = new HashMap<>();

  WorkerConnection(
      URI url, EventLoop eventLoop, SSLContext tls, Executor handshakePool, String headers) {
    this.url = url;
    this.eventLoop = eventLoop;
    this.tls = tls;
    this.handshakePool = handshakePool;
    this.headers = headers;
  }

  CompletableFuture<Response> sendRequest(String methodAndPath, byte[] body, Duration timeout) {
    CompletableFuture<Response> pending = new CompletableFuture<>();
    byte[] head =
        "%s HTTP/1.1\r\nHost: %s\r\n%sContent-Length: %d\r\n\r\n"
            .formatted(methodAndPath, url.getAuthority(), headers, body.length)
            .getBytes(StandardCharsets.US_ASCII);
    ChannelFuture opened =
        idleChannels.isEmpty() ? openChannel() : idleChannels.pop().newSucceededFuture();
    Channel channel = opened.channel();
    responses.put(channel, pending);
    opened.addListener(connected -> channel.writeAndFlush(Unpooled.wrappedBuffer(head, body)));
    Future<?> timer =
        eventLoop.schedule(
            () -> {
              pending.completeExceptionally(new TimeoutException(url + " timed out"));
              eventLoop.schedule(
                  () -> responses.get(channel) == pending ? channel.close() : null,
                  LINGER_SECONDS,
                  TimeUnit.SECONDS);
            },
            timeout.toMillis(),
            TimeUnit.MILLISECONDS);
    return pending.whenComplete((answer, failure) -> timer.cancel(false));
  }

  private ChannelFuture openChannel() {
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
                      SslHandler handler = new SslHandler(engine, handshakePool);
                      handler.setHandshakeTimeout(LINGER_SECONDS, TimeUnit.SECONDS);
                      created.pipeline().addLast(handler);
                    }
                    created.pipeline().addLast(new ResponseDecoder());
                  }
                })
            .connect(url.getHost(), url.getPort());
    Channel channel = opened.channel();
    channel
        .closeFuture()
        .addListener(
            closed ->
                eventLoop.execute(
                    () -> {
                      idleChannels.remove(channel);
                      CompletableFuture<Response> pending = responses.remove(channel);
                      if (pending != null) {
                        pending.completeExceptionally(new IOException(url + " did not answer"));
                      }
                    }));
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
        idleChannels.push(context.channel());
        responses
            .remove(context.channel())
            .complete(new Response(Integer.parseInt(head.group(1)), body));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
