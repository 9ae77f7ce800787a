package io.crashpoint.transport;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.MessageCodec;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Keeps a connection open to each other node, and drops messages that none can take. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class PeerConnections implements PeerSender {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final int MAX_WRITES_PER_FLUSH = 256;
  private static final AttributeKey<NodeAddress> ADDRESS = AttributeKey.valueOf("peer-address");
  private static final AttributeKey<ForwardingProofs> PROOFS = AttributeKey.valueOf("peer-proofs");

  private final int nodeId;
  private final AccessToken peerKey;
  private final Supplier<Map<Integer, NodeAddress>> addresses;
  private final @Nullable SSLContext tls;
  private final Bootstrap bootstrap;
  private final Map<Integer, Channel> openChannels = new ConcurrentHashMap<>();
  private final Map<Integer, Channel> authenticatedChannels = new ConcurrentHashMap<>();

  /**
   * Creates no connection yet.
   *
   * @param addresses returns the current address of each node by id
   * @param tls null for plain TCP
   */
  public PeerConnections(
      int nodeId,
      AccessToken peerKey,
      Supplier<Map<Integer, NodeAddress>> addresses,
      @Nullable SSLContext tls,
      EventLoopGroup eventLoops,
      int maxQueuedBytes) {
    this.nodeId = nodeId;
    this.peerKey = peerKey;
    this.addresses = addresses;
    this.tls = tls;
    bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(NioSocketChannel.class)
            // The kernel may choose the port of a stopped node as the source, and that must
            // restart.
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .option(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(maxQueuedBytes / 2, maxQueuedBytes));
  }

  /** Connects to each peer that has no connection. It resolves names, so it may block. */
  public void connectToPeers() {
    for (int peerId : addresses.get().keySet()) {
      Channel channel = openChannels.get(peerId);
      NodeAddress address = addresses.get().get(peerId);
      if (peerId != nodeId && address != null && (channel == null || !isCurrent(channel, peerId))) {
        if (channel != null && channel.isOpen()) {
          channel.close();
        }
        InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
        if (!socketAddress.isUnresolved()) {
          openChannels.put(
              peerId,
              bootstrap
                  .clone()
                  .attr(ADDRESS, address)
                  .handler(new Handshake(peerId))
                  .connect(socketAddress)
                  .channel());
        }
      }
    }
  }

  /** Returns null unless the process at the address of {@code peerId} has proved the peer key. */
  public @Nullable ForwardingProofs findForwardingProofs(int peerId) {
    Channel channel = authenticatedChannels.get(peerId);
    return channel != null && isCurrent(channel, peerId) ? channel.attr(PROOFS).get() : null;
  }

  private boolean isCurrent(Channel channel, int peerId) {
    return channel.isOpen()
        && Objects.equals(channel.attr(ADDRESS).get(), addresses.get().get(peerId));
  }

  @Override
  public void sendMessage(long messageId, Message message) {
    Channel channel = authenticatedChannels.get(message.receiverId());
    if (channel != null && channel.isWritable()) {
      channel.writeAndFlush(
          Unpooled.wrappedBuffer(
              ByteBuffer.allocate(Long.BYTES).putLong(0, messageId),
              MessageCodec.encodeMessage(message)));
    }
  }

  /** The sending end of a {@link PeerProtocol} connection. */
  private final class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
    private final int peerId;
    private final byte[] challenge = PeerProtocol.createChallenge();
    private PeerProtocol.@Nullable Transcript transcript;

    /** Null once the receiver has proved the key; later frames are keep-alives. */
    private @Nullable Future<?> handshakeTimer;

    Handshake(int peerId) {
      this.peerId = peerId;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      context
          .pipeline()
          .addFirst(
              new FlushConsolidationHandler(MAX_WRITES_PER_FLUSH, true),
              PeerProtocol.createFrameDecoder(PeerProtocol.MAX_HANDSHAKE_FRAME_BYTES),
              PeerProtocol.createFrameEncoder());
      PeerProtocol.addTlsHandler(context.pipeline(), tls, true);
      handshakeTimer = PeerProtocol.scheduleClose(context.channel());
      context.writeAndFlush(Unpooled.copyInt(PeerProtocol.VERSION, nodeId).writeBytes(challenge));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (transcript == null) {
        transcript =
            new PeerProtocol.Transcript(
                nodeId, peerId, challenge, PeerProtocol.readChallenge(frame));
        context.writeAndFlush(
            Unpooled.wrappedBuffer(transcript.computeProof(peerKey, PeerProtocol.Role.SENDER)));
      } else if (handshakeTimer != null) {
        transcript.verifyProof(peerKey, PeerProtocol.Role.RECEIVER, frame);
        handshakeTimer.cancel(false);
        handshakeTimer = null;
        context.pipeline().addFirst(PeerProtocol.createKeepAliveHandler());
        context.channel().attr(PROOFS).set(transcript.computeForwardingProofs(peerKey));
        authenticatedChannels.put(peerId, context.channel());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
