package io.crashpoint.disk;

/**
 * A regular file.
 *
 * @param path the name relative to the root
 * @param unsyncedBytes the bytes written since the file's last sync, at most {@code size}
 */
public record FileSummary(String path, long size, long unsyncedBytes) {}
