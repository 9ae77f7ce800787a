package io.crashpoint.target.internal;

import io.crashpoint.trace.Digests;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/**
 * The incompressible bytes that stand for the bulk of a real state. Every 8 bytes depend on the
 * state digest and on their offset, so a snapshot that mixes two states, or holds a block at a
 * wrong offset, differs from the expected bytes.
 *
 * <p>The simulator uses this class to store large snapshots compactly. Adapters do not need it.
 */
public final class SnapshotPadding {
  /** Small enough that the tables stay in the first-level cache. */
  private static final int BLOCK_BYTES = 4096;

  private static final int BLOCK_WORDS = BLOCK_BYTES / Long.BYTES;
  private static final long[] FIRST_TABLE = new SplittableRandom(1).longs(BLOCK_WORDS).toArray();
  private static final long[] SECOND_TABLE = new SplittableRandom(2).longs(BLOCK_WORDS).toArray();

  /** Unlike a ByteBuffer, this view lets the JIT compiler vectorize the loops over words. */
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long stateDigest;
  private long offset;

  /** The keys of the block that holds {@link #offset}. */
  private long firstKey;

  private long secondKey;

  /** Creates the padding of the state with {@code stateDigest}, at offset 0. */
  public SnapshotPadding(long stateDigest) {
    this.stateDigest = stateDigest;
    setOffset(0);
  }

  /** Makes {@code newOffset} the offset of the next byte. */
  public void setOffset(long newOffset) {
    offset = newOffset;
    long blockOffset = offset - offset % BLOCK_BYTES;
    firstKey = Digests.combine(stateDigest, blockOffset);
    secondKey = Digests.combine(firstKey, blockOffset);
  }

  /** Returns the 8 little-endian bytes at {@code alignedOffset}, a multiple of 4,096. */
  public long computeFirstWord(long alignedOffset) {
    long key = Digests.combine(stateDigest, alignedOffset);
    return computeWord(0, key, Digests.combine(key, alignedOffset));
  }

  private static long computeWord(int index, long firstKey, long secondKey) {
    return (FIRST_TABLE[index] + firstKey) ^ (SECOND_TABLE[index] + secondKey);
  }

  /** Puts the next {@code byteCount} bytes of padding into {@code destination}. */
  public void copyTo(ByteBuffer destination, int byteCount) {
    if (destination.hasArray()) {
      int start = destination.arrayOffset() + destination.position();
      destination.position(destination.position() + byteCount);
      fillArray(destination.array(), start, start + byteCount);
      return;
    }
    byte[] block = new byte[Math.min(byteCount, BLOCK_BYTES)];
    for (int remaining = byteCount; remaining > 0; remaining -= block.length) {
      int length = Math.min(remaining, block.length);
      fillArray(block, 0, length);
      destination.put(block, 0, length);
    }
  }

  /**
   * Returns how many of the remaining bytes of {@code source} equal the next padding, up to the
   * first that differs. The position of {@code source} does not change.
   */
  public int countEqualBytes(ByteBuffer source) {
    if (source.hasArray()) {
      int start = source.arrayOffset() + source.position();
      return findMismatch(source.array(), start, start + source.remaining()) - start;
    }
    byte[] block = new byte[Math.min(source.remaining(), BLOCK_BYTES)];
    int totalCount = 0;
    int equalCount;
    do {
      int length = Math.min(source.remaining() - totalCount, block.length);
      source.get(source.position() + totalCount, block, 0, length);
      equalCount = findMismatch(block, 0, length);
      totalCount += equalCount;
    } while (equalCount == BLOCK_BYTES);
    return totalCount;
  }

  private void fillArray(byte[] bytes, int start, int end) {
    for (int position = start; position < end; ) {
      int wordCount = countWholeWords(end - position);
      if (wordCount == 0) {
        bytes[position] = computeNextByte();
      } else {
        putWords(bytes, position, wordCount);
      }
      position += advanceOffset(Math.max(1, wordCount * Long.BYTES));
    }
  }

  /** Returns the index of the first byte that differs from the padding, or {@code end}. */
  private int findMismatch(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end) {
      int wordCount = countWholeWords(end - position);
      if (wordCount < BLOCK_WORDS || !isBlockEqual(bytes, position, firstKey, secondKey)) {
        wordCount = countEqualWords(bytes, position, wordCount);
      }
      if (wordCount == 0 && bytes[position] != computeNextByte()) {
        break;
      }
      position += advanceOffset(Math.max(1, wordCount * Long.BYTES));
    }
    return position;
  }

  /** Returns {@code byteCount}, which must not reach beyond the current block. */
  private int advanceOffset(int byteCount) {
    offset += byteCount;
    if (offset % BLOCK_BYTES == 0) {
      setOffset(offset);
    }
    return byteCount;
  }

  /** Counts the current block's words in the next {@code byteCount} bytes; 0 inside a word. */
  private int countWholeWords(int byteCount) {
    return offset % Long.BYTES == 0
        ? Math.min(byteCount / Long.BYTES, BLOCK_WORDS - getWordIndex())
        : 0;
  }

  private int getWordIndex() {
    return (int) (offset % BLOCK_BYTES) / Long.BYTES;
  }

  private byte computeNextByte() {
    return (byte)
        (computeWord(getWordIndex(), firstKey, secondKey) >>> (offset % Long.BYTES * Byte.SIZE));
  }

  private void putWords(byte[] bytes, int position, int wordCount) {
    int firstIndex = getWordIndex();
    int blockStart = position - firstIndex * Long.BYTES;
    long first = firstKey;
    long second = secondKey;
    for (int index = firstIndex; index < firstIndex + wordCount; index++) {
      WORDS.set(bytes, blockStart + index * Long.BYTES, computeWord(index, first, second));
    }
  }

  private int countEqualWords(byte[] bytes, int position, int wordCount) {
    int firstIndex = getWordIndex();
    int count = 0;
    while (count < wordCount
        && (long) WORDS.get(bytes, position + count * Long.BYTES)
            == computeWord(firstIndex + count, firstKey, secondKey)) {
      count++;
    }
    return count;
  }

  /** Reads both halves in one loop, because JDK 17 reduces a vector in each iteration. */
  private static boolean isBlockEqual(byte[] bytes, int start, long firstKey, long secondKey) {
    long difference = 0;
    for (int index = 0; index < BLOCK_WORDS / 2; index++) {
      long lower = (long) WORDS.get(bytes, start + index * Long.BYTES);
      long upper = (long) WORDS.get(bytes, start + index * Long.BYTES + BLOCK_BYTES / 2);
      difference |=
          (lower ^ computeWord(index, firstKey, secondKey))
              | (upper ^ computeWord(index + BLOCK_WORDS / 2, firstKey, secondKey));
    }
    return difference == 0;
  }
}
