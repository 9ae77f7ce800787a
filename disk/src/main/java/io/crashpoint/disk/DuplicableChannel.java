package io.crashpoint.disk;

import java.nio.channels.FileChannel;

/** Implemented by every file channel of a simulated disk. */
public interface DuplicableChannel {
  /**
   * Returns another handle on the same inode, which stays open when this one is closed, as a memory
   * mapping does. It is not a storage call.
   */
  FileChannel duplicateChannel();
}
