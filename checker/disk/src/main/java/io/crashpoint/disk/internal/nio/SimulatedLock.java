package io.crashpoint.disk.internal.nio;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.util.List;

/** An advisory lock. A disk has one process, so a conflict is always within this JVM. */
final class SimulatedLock extends FileLock {
  private final List<FileLock> fileLocks;

  private SimulatedLock(
      FileChannel channel, long position, long size, boolean isShared, List<FileLock> fileLocks) {
    super(channel, position, size, isShared);
    this.fileLocks = fileLocks;
  }

  static FileLock acquireLock(
      FileChannel channel, long position, long size, boolean isShared, List<FileLock> fileLocks) {
    FileLock lock = new SimulatedLock(channel, position, size, isShared, fileLocks);
    if (fileLocks.stream().anyMatch(other -> other.overlaps(position, size))) {
      throw new OverlappingFileLockException();
    }
    fileLocks.add(lock);
    return lock;
  }

  @Override
  public boolean isValid() {
    return fileLocks.contains(this);
  }

  @Override
  public void release() throws IOException {
    if (!channel().isOpen()) {
      throw new ClosedChannelException();
    }
    fileLocks.remove(this);
  }
}
