package io.crashpoint.disk;

/**
 * What a running process takes of its machine.
 *
 * @param fileCount the files and directories, including deleted ones that are still open
 * @param byteCount the sum of their sizes
 * @param descriptorCount the open descriptors; a mapping holds none
 */
public record ResourceUsage(long fileCount, long byteCount, long descriptorCount) {}
