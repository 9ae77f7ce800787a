package io.crashpoint.disk;

import java.nio.ByteBuffer;

/**
 * Byte sequences that can be computed again from their position. A disk stores the position instead
 * of written bytes that equal them. Consecutive bytes have consecutive positions.
 */
public interface GeneratedBytes {
  long NO_POSITION = -1;

  /**
   * Returns a position whose next 8 bytes are the little-endian {@code word}, or {@link
   * #NO_POSITION}. It suffices to recognize a sample of the positions.
   */
  long findPosition(long word);

  /** Puts the {@code length} bytes at {@code position} into {@code target}. */
  void copyBytes(long position, int length, ByteBuffer target);

  /** Returns how many of the remaining bytes of {@code source} equal those at {@code position}. */
  int countEqualBytes(long position, ByteBuffer source);
}
