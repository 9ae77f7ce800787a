package io.crashpoint.transport;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.raft.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The one-way connection from a node to a peer. Each frame has a 4-byte length, so the first byte
 * is 0, which no HTTP request starts with.
 *
 * <ol>
 *   <li>The sender sends a hello frame with the protocol version, its id and a random challenge.
 *   <li>The receiver answers with a challenge of its own.
 *   <li>The sender proves that it has the peer key: an HMAC of its role, both ids and both
 *       challenges.
 *   <li>The receiver proves it in the same way.
 *   <li>The sender sends frames of a message id and an encoded message.
 * </ol>
 *
 * <p>From then on both sides send an empty frame when idle, and close a silent connection. TCP
 * alone would take minutes to notice a lost peer, or to resume after a partition.
 */
final class PeerProtocol {
  static final int VERSION = 4;
  static final int CHALLENGE_BYTES = 32;
  static final int MAX_HANDSHAKE_FRAME_BYTES = 64;
  static final int MAX_FRAME_BYTES = Integer.BYTES + Long.BYTES + MessageCodec.MAX_MESSAGE_BYTES;
  static final int SILENCE_TIMEOUT_MILLIS = 3000;
  private static final int KEEP_ALIVE_INTERVAL_MILLIS = 500;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** An end of a connection. It is part of a proof, so that the other end cannot echo that. */
  enum Role {
    SENDER,
    RECEIVER
  }

  /** What both ends know once they have exchanged their challenges. */
  static final class Transcript {
    private final byte[] bytes;

    Transcript(int senderId, int receiverId, byte[] senderChallenge, byte[] receiverChallenge) {
      bytes =
          ByteBuffer.allocate(2 * (Integer.BYTES + CHALLENGE_BYTES))
              .putInt(senderId)
              .putInt(receiverId)
              .put(senderChallenge)
              .put(receiverChallenge)
              .array();
    }

    byte[] computeProof(AccessToken key, Role role) {
      return deriveSecret(key, role == Role.SENDER ? 0 : 1);
    }

    ForwardingProofs computeForwardingProofs(AccessToken key) {
      HexFormat hex = HexFormat.of();
      return new ForwardingProofs(
          hex.formatHex(deriveSecret(key, 2)), hex.formatHex(deriveSecret(key, 3)));
    }

    /** Each use of the transcript has its own {@code label}. */
    private byte[] deriveSecret(AccessToken key, int label) {
      return Hmac.computeHmac(
          key, ByteBuffer.allocate(1 + bytes.length).put((byte) label).put(bytes).array());
    }

    void verifyProof(AccessToken key, Role role, ByteBuf proof) {
      if (!MessageDigest.isEqual(ByteBufUtil.getBytes(proof), computeProof(key, role))) {
        throw new IllegalArgumentException("it has another peer-key, or meant another node");
      }
    }
  }

  private PeerProtocol() {}

  static byte[] createChallenge() {
    byte[] challenge = new byte[CHALLENGE_BYTES];
    RANDOM.nextBytes(challenge);
    return challenge;
  }

  static byte[] readChallenge(ByteBuf frame) {
    return ByteBufUtil.getBytes(frame.readSlice(CHALLENGE_BYTES));
  }

  /** Both ends present a certificate. Does nothing if {@code tls} is null. */
  static void addTlsHandler(ChannelPipeline pipeline, @Nullable SSLContext tls, boolean client) {
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(client);
      engine.setNeedClientAuth(!client);
      pipeline.addFirst(new SslHandler(engine));
    }
  }

  static ChannelHandler createFrameDecoder(int maxFrameBytes) {
    return new LengthFieldBasedFrameDecoder(maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  static ChannelHandler createFrameEncoder() {
    return new LengthFieldPrepender(Integer.BYTES);
  }

  /** Returns the first handler of a connection whose handshake is complete. */
  static ChannelHandler createKeepAliveHandler() {
    return new IdleStateHandler(
        SILENCE_TIMEOUT_MILLIS, KEEP_ALIVE_INTERVAL_MILLIS, 0, TimeUnit.MILLISECONDS) {
      @Override
      @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
      protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
        if (event.state() == IdleState.READER_IDLE) {
          context.close();
        } else if (context.channel().isWritable()) {
          context.channel().writeAndFlush(Unpooled.EMPTY_BUFFER);
        }
      }
    };
  }

  /** Closes the channel after {@link #SILENCE_TIMEOUT_MILLIS} unless the future is cancelled. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing follows the close.
  static Future<?> scheduleClose(Channel channel) {
    Runnable closeAction = channel::close;
    return channel.eventLoop().schedule(closeAction, SILENCE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
