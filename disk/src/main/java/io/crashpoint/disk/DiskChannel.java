package io.crashpoint.disk;

import java.io.IOException;

/** Implemented by every file channel of a simulated disk. */
public interface DiskChannel {
  /** Returns whether the channel is open on a directory. It is not a storage call. */
  boolean isDirectory();

  /** Extends the file to {@code size} by a hole, as {@code ftruncate} does. */
  void extendTo(long size) throws IOException;
}
