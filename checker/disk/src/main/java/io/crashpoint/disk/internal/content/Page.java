package io.crashpoint.disk.internal.content;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An append-only byte array. Bytes below the fill position never change, so every version of a file
 * can share the page while the file's writer keeps filling it.
 */
public final class Page {
  /** The capacity of a bulk page; below half of G1's smallest region, so never humongous. */
  static final int BULK_SIZE = 256 * 1024;

  /**
   * Stands for every long run of written zeros. A bulk page caches no hash, so threads share it.
   */
  static final Page ZEROS = new Page(new byte[BULK_SIZE], 0);

  private static final int CHECKPOINT_INTERVAL = 512;
  private static final int SAMPLE_SIZE = 32;

  private byte @Nullable [] bytes;
  private @Nullable PackedBytes packed;
  private final long identity;

  /** The range of {@link #bytes} that this page owns. */
  private final int arrayOffset;

  private final int capacity;
  private int fillPosition;
  private long[] checkpoints = {0};
  private int checkpointCount = 1;

  private boolean isPooled;

  /** Creates an empty bulk page. */
  Page(byte[] bytes, long identity) {
    this.bytes = bytes;
    this.identity = identity;
    arrayOffset = 0;
    capacity = BULK_SIZE;
  }

  /** Creates an empty small page in a range of {@code bytes}. */
  Page(byte[] bytes, int arrayOffset, int capacity) {
    this.bytes = bytes;
    this.arrayOffset = arrayOffset;
    this.capacity = capacity;
    identity = 0;
  }

  /** Creates a full bulk page. */
  Page(PackedBytes packed, long identity) {
    this.packed = packed;
    this.identity = identity;
    arrayOffset = 0;
    capacity = BULK_SIZE;
    fillPosition = BULK_SIZE;
  }

  int getFillPosition() {
    return fillPosition;
  }

  int getCapacity() {
    return capacity;
  }

  void appendBytes(ByteBuffer source, int length) {
    source.get(getBytes(), arrayOffset + fillPosition, length);
    fillPosition += length;
  }

  void copyBytes(int position, int length, ByteBuffer target) {
    if (packed == null) {
      target.put(getBytes(), arrayOffset + position, length);
    } else {
      packed.copyBytes(position, length, target);
    }
  }

  /** Returns the array of this page, which must not be packed. */
  byte[] getBytes() {
    if (bytes == null) {
      throw new IllegalStateException("A disk, state or image was used after its PagePool release");
    }
    return bytes;
  }

  /**
   * Returns a hash that stands for the bytes before {@code position}: their content in a small
   * page, and the page's identity with a sample of both ends in a bulk page.
   */
  long hashPrefix(int position) {
    if (getCapacity() == BULK_SIZE) {
      int sampleSize = Math.min(position, SAMPLE_SIZE);
      return Hashes.combineHashes(
          identity, hashSample(0, sampleSize), hashSample(position - sampleSize, sampleSize));
    }
    int index = position / CHECKPOINT_INTERVAL;
    if (index >= checkpoints.length) {
      checkpoints = Arrays.copyOf(checkpoints, getCapacity() / CHECKPOINT_INTERVAL + 1);
    }
    for (; checkpointCount <= index; checkpointCount++) {
      checkpoints[checkpointCount] =
          hashFromCheckpoint(checkpointCount - 1, checkpointCount * CHECKPOINT_INTERVAL);
    }
    return hashFromCheckpoint(index, position);
  }

  private long hashSample(int start, int length) {
    ByteBuffer sample = ByteBuffer.allocate(length);
    copyBytes(start, length, sample);
    return Hashes.hashBytes(sample.array(), 0, length);
  }

  private long hashFromCheckpoint(int index, int end) {
    return Hashes.combineHashes(
        checkpoints[index],
        Hashes.hashBytes(getBytes(), arrayOffset + index * CHECKPOINT_INTERVAL, arrayOffset + end));
  }

  void setPooled() {
    isPooled = true;
  }

  boolean isPooled() {
    return isPooled;
  }

  /** Replaces the array of this full page with {@code equalBytes}, which never changes again. */
  void shareBytes(byte[] equalBytes) {
    bytes = equalBytes;
  }

  /** Replaces the array of this full page with {@code equalBytes}, and returns it for reuse. */
  byte[] replaceBytes(PackedBytes equalBytes) {
    packed = equalBytes;
    return releaseBytes();
  }

  /** Invalidates this page and returns its array for reuse. */
  byte[] releaseBytes() {
    byte[] released = getBytes();
    bytes = null;
    return released;
  }
}
