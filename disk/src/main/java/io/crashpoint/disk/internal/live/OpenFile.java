package io.crashpoint.disk.internal.live;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileLock;
import java.nio.file.FileSystemException;
import java.util.List;

/** The system calls that take a file descriptor. */
public final class OpenFile {
  /** The largest file of ext4 with 4 KiB blocks. */
  private static final long MAXIMUM_FILE_SIZE = (1L << 44) - Range.BLOCK_SIZE;

  private final Volume volume;
  private final CallGate gate;
  private final Inode inode;

  OpenFile(Volume volume, Inode inode) {
    this.volume = volume;
    this.inode = inode;
    gate = volume.getGate();
    inode.openCount++;
  }

  public OpenFile duplicateHandle() {
    return new OpenFile(volume, inode);
  }

  public CallGate getGate() {
    return gate;
  }

  public Inode getInode() {
    return inode;
  }

  /** Returns the locks that all handles hold on this file. */
  public List<FileLock> getLocks() {
    return inode.locks;
  }

  public long statSize() throws IOException {
    gate.admitCall(CallKind.STAT, inode.path);
    return inode.readSize();
  }

  /** Reads at most {@code length} bytes; returns their count, or -1 at the end of the file. */
  public long readBytes(long offset, ByteBuffer[] targets, long length) throws IOException {
    gate.admitCall(new StorageCall(CallKind.READ, inode.path, null, offset, length));
    if (inode.isDirectory()) {
      throw new IOException("Is a directory");
    }
    if (inode.recorder != null) {
      inode.recorder.recordRead(offset, Math.min(offset, MAXIMUM_FILE_SIZE) + length);
    }
    Content content = inode.state.visible();
    if (offset >= content.getSize()) {
      return -1;
    }
    long position = offset;
    for (ByteBuffer target : targets) {
      int count = (int) Math.min(target.remaining(), content.getSize() - position);
      content.readBytes(position, count, target);
      position += count;
    }
    return position - offset;
  }

  /** Writes the {@code length} bytes of {@code sources} as one call; returns the stored count. */
  public long writeBytes(long offset, ByteBuffer[] sources, long length) throws IOException {
    if (offset > MAXIMUM_FILE_SIZE - length) {
      throw new FileSystemException(inode.path, null, "File too large");
    }
    StorageCall call = new StorageCall(CallKind.WRITE, inode.path, null, offset, length);
    IoFault fault = gate.interceptCall(call);
    long storedCount = length;
    if (fault != null) {
      storedCount =
          switch (fault) {
            case EIO -> 0;
            case ENOSPC -> length / 2;
            case SHORT_WRITE -> (length + 1) / 2;
          };
    }
    if (storedCount > 0) {
      storeBytes(offset, offset + storedCount, sources);
    }
    if (fault != null && fault != IoFault.SHORT_WRITE) {
      throw CallGate.createException(call, fault);
    }
    return storedCount;
  }

  private void storeBytes(long start, long end, ByteBuffer[] sources) {
    Content content = inode.state.visible();
    long position = start;
    for (ByteBuffer source : sources) {
      int count = (int) Math.min(source.remaining(), end - position);
      content = inode.writer.writeBytes(content, position, source, count);
      position += count;
    }
    long transaction = volume.getJournal().getLastTransaction();
    volume.updateInode(inode, inode.state.addWrite(content, start, end, transaction));
  }

  /** Shortens the file to {@code size}; makes no call if it is not longer than that. */
  public void truncateTo(long size) throws IOException {
    gate.checkNotFenced();
    if (size < inode.readSize()) {
      StorageCall call =
          gate.admitCall(new StorageCall(CallKind.TRUNCATE, inode.path, null, size, 0));
      long transaction = volume.getNextTransaction();
      volume.updateInode(inode, inode.state.addTruncation(size, transaction));
      volume.addOperation(Operation.createTruncation(call, transaction, inode.id));
    }
  }

  /** Syncs the whole inode, whichever handle wrote to it, as Linux does. */
  public void syncInode(boolean includesMetadata) throws IOException {
    if (inode.isDirectory()) {
      gate.admitCall(CallKind.SYNC_DIRECTORY, inode.path);
      volume.updateJournal(volume.getJournal().syncDirectory(inode.id));
      return;
    }
    CallKind kind = includesMetadata ? CallKind.SYNC : CallKind.DATA_SYNC;
    StorageCall call = new StorageCall(kind, inode.path, null, 0, 0);
    IoFault fault = gate.interceptCall(call);
    if (fault != null) {
      volume.updateInode(inode, inode.state.failSync());
      throw CallGate.createException(call, fault);
    }
    volume.updateJournal(volume.getJournal().syncFile(inode.state, includesMetadata));
    volume.updateInode(inode, inode.state.completeSync());
  }

  public void closeFile() {
    if (!gate.isFenced()) {
      inode.openCount--;
      if (!inode.hasName()) {
        volume.removeUnusedInodes();
      }
    }
  }
}
