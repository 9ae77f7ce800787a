package io.crashpoint.disk;

import org.jspecify.annotations.Nullable;

/**
 * One thing that a power loss takes from a disk: a creation, rename, deletion, truncation or
 * extension, or the unsynced writes of one file.
 *
 * @param operation the very instance that the {@link CallInterceptor} received; null for writes
 * @param path the name that {@code operation} used, or the written file's name before the crash
 * @param index identifies the effect among those of one state
 */
public record LostEffect(@Nullable StorageCall operation, String path, int index) {}
