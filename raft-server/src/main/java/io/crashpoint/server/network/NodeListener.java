package io.crashpoint.server.network;

import io.crashpoint.server.http.HttpConnection;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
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
import java.util.function.Consumer;

/** Accepts connections on a node's port, and tells peers from HTTP clients by their first byte. */
public final class NodeListener {
  private NodeListener() {}

  /** Binds {@code address}. Each consumer adds the handlers of its protocol to a pipeline. */
  public static void bindPort(
      InetSocketAddress address,
      EventLoopGroup eventLoops,
      Consumer<ChannelPipeline> peerProtocol,
      Consumer<ChannelPipeline> httpProtocol)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(new ProtocolDetector(channel, peerProtocol, httpProtocol));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + binding.cause());
    }
  }

  private static final class ProtocolDetector extends ByteToMessageDecoder {
    private final Consumer<ChannelPipeline> peerProtocol;
    private final Consumer<ChannelPipeline> httpProtocol;

    ProtocolDetector(
        Channel channel,
        Consumer<ChannelPipeline> peerProtocol,
        Consumer<ChannelPipeline> httpProtocol) {
      this.peerProtocol = peerProtocol;
      this.httpProtocol = httpProtocol;
      channel.pipeline().addFirst(new ReadTimeoutHandler(HttpConnection.IDLE_TIMEOUT_SECONDS));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      ChannelPipeline pipeline = context.pipeline();
      (input.getByte(input.readerIndex()) == 0 ? peerProtocol : httpProtocol).accept(pipeline);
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
