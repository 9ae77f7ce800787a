package io.crashpoint.disk;

import org.jspecify.annotations.Nullable;

/**
 * One system call that is about to take effect.
 *
 * @param path the file's current name relative to the root; the root itself is {@code "."}
 * @param targetPath the new name of a {@code RENAME}, otherwise null; the existing name of a {@code
 *     LINK}
 * @param offset the file offset of a {@code READ} or {@code WRITE}, the new size of a {@code
 *     TRUNCATE}, otherwise 0
 * @param length the requested byte count of a {@code READ} or {@code WRITE}, the number of bytes by
 *     which a {@code TRUNCATE} extends its file, otherwise 0
 * @param needsSpace whether a full disk can fail the call; false for a write that starts in
 *     allocated bytes
 */
public record StorageCall(
    CallKind kind,
    String path,
    @Nullable String targetPath,
    long offset,
    long length,
    boolean needsSpace) {
  /** Creates a call that needs space if any call of {@code kind} does. */
  public StorageCall(
      CallKind kind, String path, @Nullable String targetPath, long offset, long length) {
    this(kind, path, targetPath, offset, length, kind.canNeedSpace());
  }

  /** Returns whether this is a {@code TRUNCATE} that makes its file shorter. */
  public boolean shortensFile() {
    return kind == CallKind.TRUNCATE && length == 0;
  }
}
