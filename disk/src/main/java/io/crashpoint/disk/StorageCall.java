package io.crashpoint.disk;

import org.jspecify.annotations.Nullable;

/**
 * One system call that is about to take effect.
 *
 * @param path the file's current name relative to the root; the root itself is {@code "."}
 * @param targetPath the new name of a {@code RENAME}, otherwise null
 * @param offset the file offset of a {@code READ} or {@code WRITE}, the new size of a {@code
 *     TRUNCATE}, otherwise 0
 * @param length the requested byte count of a {@code READ} or {@code WRITE}, otherwise 0
 */
public record StorageCall(
    CallKind kind, String path, @Nullable String targetPath, long offset, long length) {}
