package io.crashpoint.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Accepts connections on a node's port, and tells peers from HTTP clients by their first byte. */
public final class NodeListener {
  static final int MAX_PENDING_COUNT = 1_536;

  private static final int FIRST_BYTE_TIMEOUT_SECONDS = 120;

  /** A connection that stops reading holds at most this many bytes beyond its limit. */
  private static final int MAX_READ_BYTES = 16 << 10;

  /** Serves one kind of connection. */
  @FunctionalInterface
  public interface Protocol {
    /** Runs {@code onAdmitted} once the connection is authenticated or counts in another limit. */
    void addHandlers(ChannelPipeline pipeline, Runnable onAdmitted);
  }

  private NodeListener() {}

  /** With {@code tls}, a connection must present a certificate that it trusts. */
  public static void bindPort(
      InetSocketAddress address,
      EventLoopGroup eventLoops,
      @Nullable SSLContext tls,
      Protocol peerProtocol,
      Protocol httpProtocol)
      throws IOException {
    PendingConnections pending = new PendingConnections(MAX_PENDING_COUNT);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(64, 2048, MAX_READ_BYTES))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    pending.addChannel(channel);
                    PeerProtocol.addTlsHandler(channel.pipeline(), tls, false);
                    Runnable onAdmitted = () -> pending.removeChannel(channel);
                    channel
                        .pipeline()
                        .addLast(
                            new ProtocolDetector(channel, peerProtocol, httpProtocol, onAdmitted));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + binding.cause());
    }
  }

  private static final class ProtocolDetector extends ByteToMessageDecoder {
    private final Protocol peerProtocol;
    private final Protocol httpProtocol;
    private final Runnable onAdmitted;

    ProtocolDetector(
        Channel channel, Protocol peerProtocol, Protocol httpProtocol, Runnable onAdmitted) {
      this.onAdmitted = onAdmitted;
      this.peerProtocol = peerProtocol;
      this.httpProtocol = httpProtocol;
      channel.pipeline().addFirst(new ReadTimeoutHandler(FIRST_BYTE_TIMEOUT_SECONDS));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      ChannelPipeline pipeline = context.pipeline();
      (input.getByte(input.readerIndex()) == 0 ? peerProtocol : httpProtocol)
          .addHandlers(pipeline, onAdmitted);
      pipeline.remove(ReadTimeoutHandler.class);
      pipeline.remove(this);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows the close.
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
