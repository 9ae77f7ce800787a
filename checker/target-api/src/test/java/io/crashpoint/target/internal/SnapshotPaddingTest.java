package io.crashpoint.target.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Digests;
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
  void bytesEqualThoseOfEarlierReleases() {
    assertThat(Digests.hashCommand(copyPadding(BYTE_COUNT))).isEqualTo(0x32c9a2de581eL);
  }

  @Test
  void supportsBuffersWithoutAnArray() {
    ByteBuffer buffer = ByteBuffer.allocateDirect(3 + BYTE_COUNT);
    createPadding().copyTo(buffer.position(3), BYTE_COUNT);

    assertThat(buffer.position(3)).isEqualTo(ByteBuffer.wrap(copyPadding(BYTE_COUNT)));
    assertThat(createPadding().countEqualBytes(buffer)).isEqualTo(BYTE_COUNT);
  }

  @Test
  void detectsAChangeOfAnyByte() {
    byte[] bytes = copyPadding(BYTE_COUNT);
    assertThat(createPadding().countEqualBytes(ByteBuffer.wrap(bytes))).isEqualTo(bytes.length);
    for (int index = 0; index < bytes.length; index++) {
      bytes[index]++;
      assertThat(createPadding().countEqualBytes(ByteBuffer.wrap(bytes))).isEqualTo(index);
      assertThat(createPadding().countEqualBytes(ByteBuffer.wrap(bytes).asReadOnlyBuffer()))
          .isEqualTo(index);
      bytes[index]--;
    }
  }
}
