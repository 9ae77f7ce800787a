package io.crashpoint.disk;

/** Implemented by the {@code FileSystem} of every simulated disk. */
public interface DiskFileSystem {
  MappedBuffers getMappedBuffers();
}
