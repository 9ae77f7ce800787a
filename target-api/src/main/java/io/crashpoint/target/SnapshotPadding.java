package io.crashpoint.target;

import io.crashpoint.trace.Digests;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.SplittableRandom;

/**
 * The incompressible bytes that stand for the bulk of a real state. Every 8 bytes depend on the
 * state digest and on their offset, so a snapshot that mixes two states, or holds a block at a
 * wrong offset, differs from the expected bytes.
 *
 * <p>The simulator uses this class to store large snapshots compactly. Adapters do not need it.
 */
public final class SnapshotPadding {
  /** Small enough that the tables and the block stay in the first-level cache. */
  private static final int BLOCK_BYTES = 4096;

  private static final int BLOCK_WORDS = BLOCK_BYTES / Long.BYTES;
  private static final long[] FIRST_TABLE = new SplittableRandom(1).longs(BLOCK_WORDS).toArray();
  private static final long[] SECOND_TABLE = new SplittableRandom(2).longs(BLOCK_WORDS).toArray();

  private final long stateDigest;
  private final long[] words = new long[BLOCK_WORDS];

  /** Serves the parts of blocks; whole blocks go straight from {@link #words}. */
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);

  private final LongBuffer blockWords = block.asLongBuffer();
  private long offset;
  private long blockOffset = -1;
  private long bytesOffset = -1;

  /** Creates the padding of the state with {@code stateDigest}, at offset 0. */
  public SnapshotPadding(long stateDigest) {
    this.stateDigest = stateDigest;
  }

  /** Makes {@code newOffset} the offset of the next byte. */
  public void setOffset(long newOffset) {
    offset = newOffset;
  }

  /** Returns the 8 little-endian bytes at {@code alignedOffset}, a multiple of 4,096. */
  public long computeFirstWord(long alignedOffset) {
    long firstKey = Digests.combine(stateDigest, alignedOffset);
    return computeWord(0, firstKey, Digests.combine(firstKey, alignedOffset));
  }

  private static long computeWord(int index, long firstKey, long secondKey) {
    return (FIRST_TABLE[index] + firstKey) ^ (SECOND_TABLE[index] + secondKey);
  }

  /** Puts the next {@code byteCount} bytes of padding into {@code destination}. */
  public void copyTo(ByteBuffer destination, int byteCount) {
    int end = destination.position() + byteCount;
    while (destination.position() < end) {
      int remaining = end - destination.position();
      if (startsWholeBlock(remaining)) {
        LongBuffer blocks = consumeWholeBlocks(destination, remaining);
        for (; blocks.hasRemaining(); offset += BLOCK_BYTES) {
          prepareWords();
          blocks.put(words);
        }
      } else {
        int start = prepareWords();
        int length = Math.min(remaining, BLOCK_BYTES - start);
        destination.put(prepareBytes().array(), start, length);
        offset += length;
      }
    }
  }

  /**
   * Returns how many bytes of {@code source} equal the next padding, up to the first that differs.
   */
  public int countEqualBytes(ByteBuffer source) {
    int sourceStart = source.position();
    while (source.hasRemaining()) {
      if (startsWholeBlock(source.remaining())) {
        skipEqualBlocks(source);
      }
      int start = prepareWords();
      int length = Math.min(source.remaining(), BLOCK_BYTES - start);
      int mismatch =
          prepareBytes().slice(start, length).mismatch(source.slice(source.position(), length));
      if (mismatch >= 0) {
        return source.position() - sourceStart + mismatch;
      }
      source.position(source.position() + length);
      offset += length;
    }
    return source.position() - sourceStart;
  }

  private void skipEqualBlocks(ByteBuffer source) {
    LongBuffer blocks = consumeWholeBlocks(source.duplicate(), source.remaining());
    LongBuffer expected = LongBuffer.wrap(words);
    for (int start = 0; start < blocks.capacity(); start += BLOCK_WORDS) {
      prepareWords();
      if (!blocks.limit(start + BLOCK_WORDS).position(start).equals(expected)) {
        return;
      }
      source.position(source.position() + BLOCK_BYTES);
      offset += BLOCK_BYTES;
    }
  }

  private boolean startsWholeBlock(int byteCount) {
    return offset % BLOCK_BYTES == 0 && byteCount >= BLOCK_BYTES;
  }

  /**
   * Advances {@code buffer} by the whole blocks in {@code byteCount} bytes, and returns a view of
   * them.
   */
  private static LongBuffer consumeWholeBlocks(ByteBuffer buffer, int byteCount) {
    int start = buffer.position();
    int length = byteCount - byteCount % BLOCK_BYTES;
    return buffer
        .position(start + length)
        .slice(start, length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer();
  }

  private ByteBuffer prepareBytes() {
    if (bytesOffset != blockOffset) {
      bytesOffset = blockOffset;
      blockWords.put(0, words);
    }
    return block;
  }

  /**
   * Generates the block that holds the current offset, unless it is the last one generated, and
   * returns the offset within the block.
   */
  private int prepareWords() {
    int start = (int) (offset % BLOCK_BYTES);
    if (offset - start != blockOffset) {
      blockOffset = offset - start;
      long firstKey = Digests.combine(stateDigest, blockOffset);
      long secondKey = Digests.combine(firstKey, blockOffset);
      long[] output = words;
      // Additions and exclusive-or on equal indexes: the JIT compiler vectorizes this loop.
      for (int index = 0; index < BLOCK_WORDS; index++) {
        output[index] = computeWord(index, firstKey, secondKey);
      }
    }
    return start;
  }
}
