package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crashpoint.raft.internal.Encoding;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MessageCodecTest {
  private static final Configuration JOINT =
      new Configuration(NodeSet.of(0, 1, 3), NodeSet.of(0, 1, 2), NodeSet.of(7));
  private static final List<LogEntry> ENTRIES =
      List.of(
          new LogEntry.NoOp(5, 2),
          new LogEntry.Command(6, 2, new byte[] {1, 2}),
          new LogEntry.ConfigurationChange(7, 3, JOINT));
  private static final List<Message.Body> BODIES =
      List.of(
          new Message.VoteRequest(true, false, 4, 2),
          new Message.VoteResponse(false, true),
          new Message.AppendRequest(4, 1, ENTRIES, 3, 2, 9, true, NodeSet.of(0, 1)),
          new Message.AppendAccepted(7, 9),
          new Message.AppendRejected(4, 2, 9),
          new Message.SnapshotChunk(
              new SnapshotMetadata(
                  7,
                  3,
                  JOINT,
                  List.of(
                      new SnapshotMetadata.TermStart(2, 1), new SnapshotMetadata.TermStart(5, 3))),
              1L << 33,
              new byte[5],
              -1,
              true),
          new Message.ChunkRequest(7, 1L << 33),
          new Message.TimeoutNow(),
          new Message.StampNotice());

  /** A vote request of release 0.1.0. */
  private static final byte[] VERSION_1_BYTES =
      HexFormat.of()
          .parseHex(
              "43504d530000000100000001000000020000000000000003fffffffffffffffb00000000"
                  + "000000060000000000000007000000000000000008000000000000000900000000000000"
                  + "0a01000100000000000000000400000000000000021a31f0f4");

  @Test
  void decodesEveryTypeThatItEncodes() {
    assertThat(BODIES).hasSameSizeAs(Message.Body.class.getPermittedSubclasses());
    for (Message.Body body : BODIES) {
      assertThat(MessageCodec.decodeMessage(encodeBody(body)))
          .usingRecursiveComparison()
          .isEqualTo(createMessage(body));
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsSenderStatus(StorageStatus status) {
    Message message = createVoteRequest(status);

    assertThat(MessageCodec.decodeMessage(encodeMessage(message))).isEqualTo(message);
  }

  @Test
  void refusesVersion1() {
    assertThatThrownBy(() -> MessageCodec.decodeMessage(VERSION_1_BYTES))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("format version is 1, expected 2");
  }

  @Test
  void largestMessageIsWithinLimit() {
    LogEntry entry = new LogEntry.Command(1, 1, new byte[LogEntry.MAX_COMMAND_BYTES]);
    NodeSet voters = NodeSet.of(IntStream.range(0, NodeSet.MAX_SIZE).toArray());
    byte[] bytes =
        encodeBody(new Message.AppendRequest(0, 0, List.of(entry), 0, 0, 0, false, voters));

    assertThat(MessageCodec.decodeMessage(bytes).body()).isInstanceOf(Message.AppendRequest.class);
  }

  @Test
  void rejectsOtherVersion() {
    byte[] bytes = encodeBody(new Message.TimeoutNow());
    bytes[7] = 3;

    assertThatThrownBy(() -> MessageCodec.decodeMessage(repairChecksum(bytes)))
        .hasMessage("format version is 3, expected 2");
  }

  @Property(seed = "1")
  void rejectsAnyFlippedBit(@ForAll Random random) {
    byte[] bytes = encodeBody(BODIES.get(random.nextInt(BODIES.size())));
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));

    assertThatThrownBy(() -> MessageCodec.decodeMessage(bytes))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Property(seed = "1", tries = 20_000)
  void malformedMessageWithValidChecksumFailsOnlyAsDocumented(@ForAll Random random) {
    byte[] original = encodeBody(BODIES.get(random.nextInt(BODIES.size())));
    byte[] bytes =
        Arrays.copyOf(original, original.length - random.nextInt(2) * random.nextInt(40));
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();

    Throwable failure = catchThrowable(() -> MessageCodec.decodeMessage(repairChecksum(bytes)));

    assertThat(failure)
        .satisfiesAnyOf(
            none -> assertThat(none).isNull(),
            thrown -> assertThat(thrown).isInstanceOf(IllegalArgumentException.class));
  }

  private static Message createMessage(Message.Body body) {
    return new Message(
        new UUID(-1, 2),
        1,
        2,
        3,
        new StorageStamp(-5, 6, 7, true),
        StorageStamp.UNKNOWN,
        StorageStatus.LOST,
        body);
  }

  private static byte[] encodeBody(Message.Body body) {
    return encodeMessage(createMessage(body));
  }

  private static Message createVoteRequest(StorageStatus status) {
    return new Message(
        new UUID(-1, 2),
        1,
        2,
        3,
        new StorageStamp(-5, 6, 7, false),
        new StorageStamp(8, 9, 10, true),
        status,
        new Message.VoteRequest(true, false, 4, 2));
  }

  private static byte[] encodeMessage(Message message) {
    ByteBuffer buffer = MessageCodec.encodeMessage(message);
    return Arrays.copyOf(buffer.array(), buffer.limit());
  }

  private static byte[] repairChecksum(byte[] bytes) {
    Encoding.putChecksum(ByteBuffer.wrap(bytes).position(bytes.length - Integer.BYTES));
    return bytes;
  }
}
