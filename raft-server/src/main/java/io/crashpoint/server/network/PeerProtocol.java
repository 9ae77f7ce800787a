package io.crashpoint.server.network;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.raft.MessageCodec;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The one-way connection from a node to a peer. Each frame has a 4-byte length, so the first byte
 * is 0, which no HTTP request starts with.
 *
 * <ol>
 *   <li>The sender sends a hello frame with the protocol version and its id.
 *   <li>The receiver answers with a random challenge.
 *   <li>The sender proves that it has the peer key: an HMAC of the challenge and both ids.
 *   <li>The sender sends frames of a message id and an encoded message.
 * </ol>
 *
 * <p>From then on both sides send an empty frame when idle, and close a silent connection. TCP
 * alone would take minutes to notice a lost peer, or to resume after a partition.
 */
final class PeerProtocol {
  static final int VERSION = 1;
  static final int CHALLENGE_BYTES = 32;
  static final int MAX_HANDSHAKE_FRAME_BYTES = 64;
  static final int MAX_FRAME_BYTES = Integer.BYTES + Long.BYTES + MessageCodec.MAX_MESSAGE_BYTES;
  static final int SILENCE_TIMEOUT_MILLIS = 3000;
  private static final int KEEP_ALIVE_INTERVAL_MILLIS = 500;
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private PeerProtocol() {}

  static byte[] computeProof(AccessToken key, byte[] challenge, int senderId, int receiverId) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key.getValue().getBytes(StandardCharsets.UTF_8), MAC_ALGORITHM));
      mac.update(challenge);
      return mac.doFinal(ByteBuffer.allocate(8).putInt(senderId).putInt(receiverId).array());
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("every JDK provides " + MAC_ALGORITHM, exception);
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
