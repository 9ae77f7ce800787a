package io.crashpoint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.Message;
import io.crashpoint.raft.MessageCodec;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.StorageStamp;
import io.crashpoint.raft.StorageStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerReceiverTest {
  private static final int SENDER = 1;
  private static final int RECEIVER = 0;

  private static AccessToken peerKey;
  private static AccessToken otherKey;
  private final List<Message> received = new ArrayList<>();

  @BeforeAll
  static void createKeys(@TempDir Path directory) throws IOException {
    peerKey = AccessToken.readOrCreateFile(directory.resolve("peer-key"));
    otherKey = AccessToken.readOrCreateFile(directory.resolve("other-key"));
  }

  @Test
  void deliversOnlyAfterValidProof() {
    EmbeddedChannel channel = openChannel(peerKey, RECEIVER);
    writeFrame(channel, encodeFrame(SENDER));
    assertThat(channel.isOpen()).isTrue();
    assertThat(received).hasSize(1);

    assertThat(openChannel(otherKey, RECEIVER).isOpen()).isFalse();
    assertThat(openChannel(peerKey, RECEIVER + 2).isOpen()).isFalse();
    writeFrame(channel, encodeFrame(SENDER + 1));
    assertThat(channel.isOpen()).isFalse();
    assertThat(received).hasSize(1);
  }

  /** Release 0.5.0 sends version 3, and the metadata of its snapshot chunks has another meaning. */
  @Test
  void refusesHelloOfPreviousRelease() {
    EmbeddedChannel channel = createChannel();

    writeFrame(
        channel,
        ByteBufUtil.getBytes(
            Unpooled.copyInt(3, SENDER).writeBytes(PeerProtocol.createChallenge())));

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void refusesOversizedFrameFromItsLength() {
    EmbeddedChannel unauthenticated = createChannel();
    unauthenticated.writeInbound(Unpooled.copyInt(PeerProtocol.MAX_HANDSHAKE_FRAME_BYTES));
    EmbeddedChannel authenticated = openChannel(peerKey, RECEIVER);
    authenticated.writeInbound(Unpooled.copyInt(PeerProtocol.MAX_FRAME_BYTES));
    assertThat(List.of(unauthenticated, authenticated)).noneMatch(Channel::isOpen);
  }

  @Test
  void closesConnectionOnEachMutatedFrame() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      byte[] frame = encodeFrame(SENDER);
      int index = Long.BYTES + random.nextInt(frame.length - Long.BYTES);
      frame[index] ^= (byte) (1 + random.nextInt(255));
      EmbeddedChannel channel = openChannel(peerKey, RECEIVER);
      writeFrame(channel, iteration % 2 == 0 ? frame : Arrays.copyOf(frame, index));
      assertThat(channel.isOpen()).isFalse();
    }
    assertThat(received).isEmpty();
  }

  @Test
  void repeatsHeartbeatOnceForEachHalfMebibyteOfLongFrame() {
    EmbeddedChannel channel = openChannel(peerKey, RECEIVER);
    channel.freezeTime();
    writeFrame(channel, encodeFrame(SENDER));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[1 << 20]));
    assertThat(received).as("after keep-alive frames").hasSize(1);

    channel.writeInbound(Unpooled.copyInt(2 << 20));
    for (int count = 0; count < 30; count++) {
      channel.advanceTimeBy(50, TimeUnit.MILLISECONDS);
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[1000]));
    }
    assertThat(received).as("on a degraded link").hasSize(1);

    for (int count = 0; count < 3; count++) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[512 << 10]));
    }
    assertThat(received).hasSize(4).containsOnly(received.get(0));
  }

  private EmbeddedChannel createChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    PeerReceiver.addHandlers(
        channel.pipeline(),
        RECEIVER,
        peerKey,
        (id, message, size) -> received.add(message),
        proofs -> {});
    return channel;
  }

  private EmbeddedChannel openChannel(AccessToken key, int receiverId) {
    EmbeddedChannel channel = createChannel();
    byte[] ownChallenge = PeerProtocol.createChallenge();
    writeFrame(
        channel,
        ByteBufUtil.getBytes(
            Unpooled.copyInt(PeerProtocol.VERSION, SENDER).writeBytes(ownChallenge)));
    assertThat(channel.<ByteBuf>readOutbound().readInt()).isEqualTo(PeerProtocol.CHALLENGE_BYTES);
    byte[] challenge = ByteBufUtil.getBytes(channel.readOutbound());
    writeFrame(
        channel,
        new PeerProtocol.Transcript(SENDER, receiverId, ownChallenge, challenge)
            .computeProof(key, PeerProtocol.Role.SENDER));
    return channel;
  }

  private static byte[] encodeFrame(int senderId) {
    List<LogEntry> entries = List.of(new LogEntry.Command(1, 1, new byte[] {1, 2, 3}));
    Message.Body body = new Message.AppendRequest(0, 0, entries, 0, 0, 0, false, NodeSet.of(0, 1));
    ByteBuffer message =
        MessageCodec.encodeMessage(
            new Message(
                new UUID(1, 2),
                senderId,
                RECEIVER,
                1,
                StorageStamp.UNKNOWN,
                StorageStamp.UNKNOWN,
                StorageStatus.CONFIRMED,
                body));
    return ByteBuffer.allocate(Long.BYTES + message.remaining()).putLong(7).put(message).array();
  }

  private static void writeFrame(EmbeddedChannel channel, byte[] frame) {
    channel.writeInbound(Unpooled.buffer().writeInt(frame.length).writeBytes(frame));
  }
}
