package io.crashpoint.target;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

final class SnapshotPaddingTest {
  /** From here, the bytes are the end of a block, three whole blocks and the start of another. */
  private static final int START_OFFSET = 4_000;

  private static final int BYTE_COUNT = 13_000;

  private static SnapshotPadding createPadding() {
    SnapshotPadding padding = new SnapshotPadding(1);
    padding.setOffset(START_OFFSET);
    return padding;
  }

  private static byte[] copyPadding(int bytesPerCall) {
    ByteBuffer buffer = ByteBuffer.allocate(BYTE_COUNT);
    SnapshotPadding padding = createPadding();
    while (buffer.hasRemaining()) {
      padding.copyTo(buffer, bytesPerCall);
    }
    return buffer.array();
  }

  @Test
  void copiesEqualBytesWithAnyBufferSize() {
    assertThat(copyPadding(BYTE_COUNT)).isEqualTo(copyPadding(1));
  }

  @Test
  void detectsAChangeOfAnyByte() {
    byte[] bytes = copyPadding(BYTE_COUNT);
    assertThat(createPadding().countEqualBytes(ByteBuffer.wrap(bytes))).isEqualTo(bytes.length);
    for (int index = 0; index < bytes.length; index++) {
      bytes[index]++;
      assertThat(createPadding().countEqualBytes(ByteBuffer.wrap(bytes))).isLessThan(bytes.length);
      bytes[index]--;
    }
  }
}
