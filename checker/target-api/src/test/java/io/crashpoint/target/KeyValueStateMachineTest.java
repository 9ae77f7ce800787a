package io.crashpoint.target;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Digests;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueStateMachineTest {
  private static final int SNAPSHOT_BYTES = 100_003;

  private static KeyValueStateMachine createStateMachine(int commandCount) {
    var stateMachine = new KeyValueStateMachine(SNAPSHOT_BYTES, event -> {});
    for (int index = 1; index <= commandCount; index++) {
      stateMachine.applyCommand(
          index,
          new Command(
                  index,
                  Command.Operation.PUT,
                  "key" + index,
                  new byte[0],
                  new byte[] {(byte) index})
              .encode());
    }
    return stateMachine;
  }

  private static byte[] readSnapshot(KeyValueStateMachine stateMachine) {
    SnapshotSource source = stateMachine.captureSnapshot();
    var output = new ByteArrayOutputStream();
    ByteBuffer buffer = ByteBuffer.allocate(777);
    while (source.readBytes(buffer.clear()) >= 0) {
      output.write(buffer.array(), 0, buffer.position());
    }
    return output.toByteArray();
  }

  private static KeyValueStateMachine restoreSnapshot(byte[] bytes, int chunkBytes) {
    KeyValueStateMachine stateMachine = createStateMachine(0);
    SnapshotSink sink = stateMachine.beginRestore();
    for (int offset = 0; offset < bytes.length; offset += chunkBytes) {
      sink.writeBytes(ByteBuffer.wrap(bytes, offset, Math.min(chunkBytes, bytes.length - offset)));
    }
    sink.finishRestore();
    return stateMachine;
  }

  @ParameterizedTest
  @CsvSource({"0,1", "3,7", "3,4096", "50,200000"})
  void restoresTheCapturedState(int commandCount, int chunkBytes) {
    KeyValueStateMachine original = createStateMachine(commandCount);
    byte[] bytes = readSnapshot(original);
    KeyValueStateMachine restored = restoreSnapshot(bytes, chunkBytes);
    assertThat(bytes).hasSize(SNAPSHOT_BYTES);
    assertThat(restored.getDigest()).isEqualTo(original.getDigest());
    assertThat(restored.getValue("key2")).isEqualTo(original.getValue("key2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 12, 30, 50, 4096, 50_000, SNAPSHOT_BYTES - 1})
  void detectsAChangedOrMissingByte(int offset) {
    byte[] bytes = readSnapshot(createStateMachine(3));
    assertThat(restoreSnapshot(Arrays.copyOf(bytes, offset), 1000).getDigest().intact()).isFalse();
    bytes[offset] ^= 1;
    assertThat(restoreSnapshot(bytes, 1000).getDigest().intact()).isFalse();
  }

  @Test
  void detectsAMixOfTwoStates() {
    byte[] bytes = readSnapshot(createStateMachine(3));
    System.arraycopy(readSnapshot(createStateMachine(4)), 70_000, bytes, 70_000, 16);
    assertThat(restoreSnapshot(bytes, 1000).getDigest().intact()).isFalse();
  }

  @Test
  void writesIncompressibleSnapshots() {
    var deflater = new Deflater(Deflater.BEST_COMPRESSION);
    deflater.setInput(readSnapshot(createStateMachine(1)));
    deflater.finish();
    assertThat(deflater.deflate(new byte[2 * SNAPSHOT_BYTES]))
        .isGreaterThan(SNAPSHOT_BYTES * 99 / 100);
  }

  @Test
  void comparesBeforeSetting() {
    KeyValueStateMachine stateMachine = createStateMachine(1);
    byte[] value = {9};
    assertThat(
            stateMachine.applyCommand(
                2,
                new Command(2, Command.Operation.COMPARE_AND_SET, "key1", value, value).encode()))
        .isFalse();
    assertThat(
            stateMachine.applyCommand(
                3,
                new Command(3, Command.Operation.COMPARE_AND_SET, "key1", new byte[] {1}, value)
                    .encode()))
        .isTrue();
    assertThat(stateMachine.getValue("key1")).isEqualTo(value);
  }

  @Test
  void snapshotOfAClearedStateHasZeroBytes() {
    KeyValueStateMachine cleared = createStateMachine(3);
    cleared.applyCommand(4, Digests.CLEAR_COMMAND.getBytes(StandardCharsets.US_ASCII));
    KeyValueStateMachine lagging = createStateMachine(2);

    lagging.beginRestore(4).finishRestore();

    assertThat(cleared.captureSnapshot(4).readBytes(ByteBuffer.allocate(8))).isEqualTo(-1);
    assertThat(cleared.captureSnapshot(5).getTotalBytes()).isEqualTo(SNAPSHOT_BYTES);
    assertThat(lagging.getDigest()).isEqualTo(cleared.getDigest());
    assertThat(lagging.getValue("key1")).isNull();
    assertThat(restoreSnapshot(new byte[0], 1).getDigest().intact()).isFalse();
  }

  @Test
  void streamsASnapshotThroughSeveralFiles(@TempDir Path directory) throws IOException {
    KeyValueStateMachine original = new KeyValueStateMachine(1_000_000, event -> {});
    original.applyCommand(1, new byte[] {1, 2, 3});
    KeyValueStateMachine copy = new KeyValueStateMachine(1_000_000, event -> {});
    SnapshotSource snapshot = original.captureSnapshot();
    SnapshotSink sink = copy.beginRestore();
    for (long expectedBytes : new long[] {600_000, 400_000, 0}) {
      Path file = directory.resolve("part");
      try (OutputStream output = Files.newOutputStream(file)) {
        snapshot.writeTo(output, 600_000);
      }
      assertThat(file).hasSize(expectedBytes);
      sink.readFile(file);
    }
    sink.finishRestore();
    assertThat(copy.getDigest()).isEqualTo(original.getDigest());
  }
}
