package io.crashpoint.disk;

import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;

/**
 * The mapped files of one disk. A mapping is a direct buffer. However its bytes change, reads,
 * syncs and crashes see the change; the two store methods also make it a storage call. Every method
 * accepts slices and duplicates, and ignores a buffer that is not mapped.
 */
public interface MappedBuffers {
  /**
   * Runs before an access to {@code length} bytes at {@code index} of {@code buffer}.
   *
   * @throws InternalError if one lies in a page beyond the end of the file, as the JVM does on
   *     {@code SIGBUS}
   */
  void checkAccess(ByteBuffer buffer, int index, int length);

  /** Runs before a store into {@code buffer}, so that the store can be told from earlier ones. */
  void beginStore(Buffer buffer);

  /**
   * Makes one write call for each page that changed since {@link #beginStore}.
   *
   * @param index the index of the first stored byte
   * @param length the number of stored bytes, or 0 if it is unknown
   * @throws InternalError if a call fails, as the JVM does on {@code SIGBUS}
   */
  void endStore(Buffer buffer, int index, int length);

  /** Syncs the pages of the given range of {@code buffer}, as {@code msync} does. */
  void forceRange(ByteBuffer buffer, int index, int length) throws IOException;

  /** Ends a mapping; returns whether {@code buffer} was one. */
  boolean unmapBuffer(ByteBuffer buffer);

  /** Returns false if no store into any buffer can change a file. */
  boolean canHoldStores();

  boolean isMapped(ByteBuffer buffer);

  /** Returns whether {@link #checkAccess} can fail for any buffer. */
  boolean hasTruncatedMapping();
}
