package io.crashpoint.transport;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving end of a {@link PeerProtocol} connection. Any invalid frame closes it.
 *
 * <p>Heartbeats wait behind a large frame, which can take longer than an election timeout. So the
 * last small append request is delivered again for each {@link #BYTES_PER_REPETITION} of it, as if
 * the frame had been split. A transport may duplicate a message, and the answers keep the leader in
 * contact too. A link that cannot carry those bytes in an election timeout still loses its leader.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class PeerReceiver extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(PeerReceiver.class);
  private static final String DECODER_NAME = "frame-decoder";
  private static final int BYTES_PER_REPETITION = 512 << 10;
  private static final int MAX_REPEATED_BYTES = 64 << 10;

  /** Takes the messages of authenticated peers. */
  @FunctionalInterface
  public interface MessageConsumer {
    void receiveMessage(long messageId, Message message, int byteCount);
  }

  private enum Stage {
    HELLO,
    PROOF,
    MESSAGES,
    CLOSED
  }

  private final int nodeId;
  private final AccessToken peerKey;
  private final MessageConsumer consumer;
  private final Future<?> handshakeTimer;
  private final Consumer<ForwardingProofs> onAuthenticated;
  private PeerProtocol.@Nullable Transcript transcript;
  private Stage stage = Stage.HELLO;
  private int senderId;
  private Runnable heartbeatRepetition = () -> {};

  /** The bytes that have arrived since the last frame or repetition. */
  private long pendingBytes;

  private PeerReceiver(
      int nodeId,
      AccessToken peerKey,
      MessageConsumer consumer,
      Future<?> handshakeTimer,
      Consumer<ForwardingProofs> onAuthenticated) {
    this.nodeId = nodeId;
    this.peerKey = peerKey;
    this.consumer = consumer;
    this.handshakeTimer = handshakeTimer;
    this.onAuthenticated = onAuthenticated;
  }

  public static void addHandlers(
      ChannelPipeline pipeline,
      int nodeId,
      AccessToken peerKey,
      MessageConsumer consumer,
      Consumer<ForwardingProofs> onAuthenticated) {
    Future<?> handshakeTimer = PeerProtocol.scheduleClose(pipeline.channel());
    pipeline
        .addLast(
            DECODER_NAME, PeerProtocol.createFrameDecoder(PeerProtocol.MAX_HANDSHAKE_FRAME_BYTES))
        .addLast(PeerProtocol.createFrameEncoder())
        .addLast(new PeerReceiver(nodeId, peerKey, consumer, handshakeTimer, onAuthenticated));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    pendingBytes = 0;
    switch (stage) {
      case HELLO -> handleHello(context, frame);
      case PROOF -> verifyProof(context.pipeline(), Objects.requireNonNull(transcript), frame);
      case MESSAGES -> deliverMessage(frame);
      case CLOSED -> {}
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (stage != Stage.CLOSED && !(cause instanceof IOException)) {
      LOG.warn(
          "closing peer connection {}: {}", context.channel().remoteAddress(), cause.toString());
    }
    stage = Stage.CLOSED;
    context.close();
  }

  private void handleHello(ChannelHandlerContext context, ByteBuf frame) {
    int version = frame.readInt();
    if (version != PeerProtocol.VERSION) {
      throw new IllegalArgumentException(
          "protocol version is "
              + version
              + ", expected "
              + PeerProtocol.VERSION
              + "; upgrade all nodes");
    }
    senderId = frame.readInt();
    byte[] challenge = PeerProtocol.createChallenge();
    transcript =
        new PeerProtocol.Transcript(senderId, nodeId, PeerProtocol.readChallenge(frame), challenge);
    stage = Stage.PROOF;
    context.writeAndFlush(Unpooled.wrappedBuffer(challenge));
  }

  private void verifyProof(
      ChannelPipeline pipeline, PeerProtocol.Transcript handshake, ByteBuf proof) {
    handshake.verifyProof(peerKey, PeerProtocol.Role.SENDER, proof);
    onAuthenticated.accept(handshake.computeForwardingProofs(peerKey));
    pipeline.writeAndFlush(
        Unpooled.wrappedBuffer(handshake.computeProof(peerKey, PeerProtocol.Role.RECEIVER)));
    stage = Stage.MESSAGES;
    handshakeTimer.cancel(false);
    pipeline.addFirst(PeerProtocol.createKeepAliveHandler());
    pipeline.replace(
        DECODER_NAME, DECODER_NAME, PeerProtocol.createFrameDecoder(PeerProtocol.MAX_FRAME_BYTES));
    pipeline.addBefore(DECODER_NAME, null, new HeartbeatRepeater());
  }

  private final class HeartbeatRepeater extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      pendingBytes += ((ByteBuf) bytes).readableBytes();
      context.fireChannelRead(bytes);
      if (pendingBytes >= BYTES_PER_REPETITION && stage == Stage.MESSAGES) {
        pendingBytes = 0;
        heartbeatRepetition.run();
      }
    }
  }

  private void deliverMessage(ByteBuf frame) {
    if (!frame.isReadable()) {
      return;
    }
    long messageId = frame.readLong();
    Message message = MessageCodec.decodeMessage(ByteBufUtil.getBytes(frame));
    if (message.senderId() != senderId || message.receiverId() != nodeId) {
      throw new IllegalArgumentException(
          "message is from node "
              + message.senderId()
              + " to "
              + message.receiverId()
              + ", expected from "
              + senderId
              + " to "
              + nodeId);
    }
    int byteCount = frame.readableBytes();
    if (message.body() instanceof Message.AppendRequest && byteCount <= MAX_REPEATED_BYTES) {
      heartbeatRepetition = () -> consumer.receiveMessage(messageId, message, byteCount);
    }
    consumer.receiveMessage(messageId, message, byteCount);
  }
}
