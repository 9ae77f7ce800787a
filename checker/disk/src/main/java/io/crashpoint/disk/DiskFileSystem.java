package io.crashpoint.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** Implemented by the {@code FileSystem} of every simulated disk. */
public interface DiskFileSystem {
  MappedBuffers getMappedBuffers();

  /** Returns whether {@code path} is known to exist, without a storage call. */
  boolean hasEntry(Path path);

  /**
   * Does what {@code Files.createDirectories} does, with the same storage calls and without its
   * internal exceptions, if exactly {@code directory} and its parent are missing. Otherwise it
   * makes no call and returns false.
   */
  boolean createWithParent(Path directory, FileAttribute<?>... attributes) throws IOException;

  /** Records that a method of the JDK returns a value where a call threw {@code exception}. */
  void recordDiscardedException(IOException exception);
}
