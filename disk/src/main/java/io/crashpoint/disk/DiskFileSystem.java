package io.crashpoint.disk;

import java.io.IOException;
import java.nio.file.Path;

/** Implemented by the {@code FileSystem} of every simulated disk. */
public interface DiskFileSystem {
  MappedBuffers getMappedBuffers();

  /** Returns whether {@code path} is known to exist, without a storage call. */
  boolean hasEntry(Path path);

  /** Records that a method of the JDK returns a value where a call threw {@code exception}. */
  void recordDiscardedException(IOException exception);
}
