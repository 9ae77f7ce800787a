package io.crashpoint.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;

/** Implemented by every {@link FileChannel} of a simulated disk, for emulating a mapped file. */
public interface DuplicableChannel {
  /**
   * Opens a second channel on the same inode with the same options, at position 0. It stays usable
   * after this channel is closed and after the file is renamed or deleted. It is no storage call.
   */
  FileChannel duplicateChannel() throws IOException;
}
