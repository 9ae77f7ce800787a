package io.crashpoint.disk.internal.live;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.internal.content.Content;
import io.crashpoint.disk.internal.content.Range;
import io.crashpoint.disk.internal.state.InodeState;
import io.crashpoint.disk.internal.state.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.util.Arrays;
import java.util.List;

/** The system calls that take a file descriptor. */
public final class OpenFile {
  /** The largest file of ext4 with 4 KiB blocks. */
  private static final long MAXIMUM_FILE_SIZE = (1L << 44) - Range.BLOCK_SIZE;

  private static final Range WHOLE_FILE = new Range(0, MAXIMUM_FILE_SIZE);

  private final Volume volume;
  private final CallGate gate;
  private final Inode inode;
  private boolean isDirect;
  private boolean isClosed;

  /** The file offset of the descriptor. */
  public long position;

  public final CallLock positionLock = new CallLock();

  OpenFile(Volume volume, Inode inode) {
    this.volume = volume;
    this.inode = inode;
    gate = volume.getGate();
    inode.openCount++;
  }

  OpenFile duplicateHandle() {
    return new OpenFile(volume, inode);
  }

  /** Makes reads and writes transfer whole blocks, as {@code O_DIRECT} does. */
  public void enableDirectIo() {
    isDirect = true;
  }

  public void markDeletedOnClose() {
    inode.isDeletedOnClose = true;
  }

  public boolean isCallerInterrupted() {
    return volume.interruptStatus.getAsBoolean();
  }

  public void acquireLock(CallLock lock) {
    lock.acquireLock(volume.threadYield);
  }

  public CallGate getGate() {
    return gate;
  }

  public Inode getInode() {
    return inode;
  }

  /** Records that the caller requests a lock, and returns the file's present ones. */
  public List<FileLock> recordLockRequest() {
    volume.lockedPaths.add(inode.path);
    return inode.locks;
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
    return readRange(
        offset,
        targets,
        volume.shortReads && !isDirect && length > Range.SECTOR_SIZE ? length / 2 : length);
  }

  private long readRange(long offset, ByteBuffer[] targets, long length) throws IOException {
    gate.admitCall(new StorageCall(CallKind.READ, inode.path, null, offset, length));
    if (inode.isDirectory()) {
      throw new IOException("Is a directory");
    }
    flushMappings();
    if (inode.recorder != null) {
      inode.recorder.recordRead(offset, Math.min(offset, MAXIMUM_FILE_SIZE) + length);
    }
    Content content = inode.state.visible();
    if (offset >= content.getSize()) {
      return -1;
    }
    long position = offset;
    for (ByteBuffer target : targets) {
      int count =
          (int)
              Math.min(target.remaining(), Math.min(offset + length, content.getSize()) - position);
      content.readBytes(position, count, target);
      position += count;
      if (target.isDirect()) {
        volume.getMappingTable().beginStore(target);
      }
    }
    volume.readByteCount += position - offset;
    return position - offset;
  }

  /** Writes the {@code length} bytes of {@code sources} as one call; returns the stored count. */
  public long writeBytes(long offset, ByteBuffer[] sources, long length) throws IOException {
    checkAddresses(sources);
    IoFault fault = gate.interceptCall(createWrite(offset, length));
    long storedCount = fault == null ? length : countStoredBytes(offset, length, fault);
    flushMappings();
    storeBytes(offset, offset + storedCount, new Range(offset, offset + storedCount), sources);
    return storedCount;
  }

  /** The kernel fails a call with {@code EFAULT} where the process would get {@code SIGBUS}. */
  private void checkAddresses(ByteBuffer[] buffers) throws IOException {
    for (ByteBuffer buffer : buffers) {
      if (buffer.isDirect()
          && volume.getMappingTable().isBeyondFile(buffer, buffer.position(), buffer.remaining())) {
        throw new IOException("Bad address");
      }
    }
  }

  /** Writes as {@code O_DSYNC} or {@code O_SYNC} does: only the written pages are synced. */
  public long writeAndSync(long offset, ByteBuffer[] sources, long length, boolean includesMetadata)
      throws IOException {
    int[] positions = Arrays.stream(sources).mapToInt(ByteBuffer::position).toArray();
    long count = writeBytes(offset, sources, length);
    try {
      syncRange(new Range(offset, offset + count).widenToBlocks(), includesMetadata);
    } catch (IOException exception) {
      for (int index = 0; index < sources.length; index++) {
        sources[index].position(positions[index]);
      }
      throw exception;
    }
    return count;
  }

  /** Returns the positive result of a write with {@code fault}, or throws its exception. */
  private long countStoredBytes(long offset, long length, IoFault fault) throws IOException {
    int unit = isDirect ? Range.BLOCK_SIZE : 1;
    long count =
        switch (fault) {
          case EIO, ENOSPC, EMFILE -> 0;
          case SHORT_WRITE -> Range.alignUp((length + 1) / 2, unit);
          case DISK_FULL ->
              Range.alignDown(
                  Math.min(length, inode.peekSize() + volume.countFreeBytes() - offset), unit);
        };
    if (count <= 0) {
      throw CallGate.createException(fault);
    }
    return count;
  }

  private boolean needsSpaceAt(long offset) {
    return offset >= inode.peekSize()
        || volume.isCopyOnWrite
        || inode.state.visible().hasUnallocatedBlock(offset, offset + 1);
  }

  private StorageCall createWrite(long offset, long length) throws IOException {
    checkFileSize(offset, length);
    return new StorageCall(CallKind.WRITE, inode.path, null, offset, length, needsSpaceAt(offset));
  }

  private static void checkFileSize(long offset, long length) throws IOException {
    if (offset > MAXIMUM_FILE_SIZE - length) {
      throw new IOException("File too large");
    }
  }

  /**
   * Extends the file by a hole, as {@code ftruncate} does: it needs no space and writes no data.
   */
  public void extendTo(long size) throws IOException {
    checkFileSize(0, size);
    resizeFile(new StorageCall(CallKind.TRUNCATE, inode.path, null, size, size - inode.peekSize()));
  }

  /** Writes one page of a mapping as a storage call, which cannot be short. */
  void storePage(Range page, Range modifiedRange, ByteBuffer source) throws IOException {
    StorageCall call = createWrite(page.start(), source.remaining());
    IoFault fault = gate.interceptCall(call);
    if (fault == IoFault.EIO || fault == IoFault.ENOSPC) {
      throw CallGate.createException(fault);
    }
    storeBytes(call.offset(), call.offset() + call.length(), modifiedRange, source);
  }

  void storeBytes(long start, long end, Range modifiedRange, ByteBuffer... sources) {
    Content content = inode.state.visible();
    long position = start;
    for (ByteBuffer source : sources) {
      int count = (int) Math.min(source.remaining(), end - position);
      content = inode.writer.writeBytes(content, position, source, count);
      position += count;
    }
    long transaction = volume.getJournal().getLastTransaction();
    volume.updateModificationTime(inode);
    volume.updateInode(
        inode, inode.state.addWrite(content, start, end, transaction, modifiedRange));
    updateMappings(start, end);
  }

  /** Maps a range that the file covers. A private mapping is a copy that nothing updates. */
  public ByteBuffer mapRange(FileChannel.MapMode mode, long offset, int size) throws IOException {
    Range range = new Range(offset, offset + size);
    boolean isPrivate = mode == FileChannel.MapMode.PRIVATE;
    ByteBuffer allocation =
        isPrivate ? ByteBuffer.allocateDirect(size) : Mapping.allocateMemory(range);
    if (size > 0) {
      readRange(offset, new ByteBuffer[] {Mapping.sliceAllocation(allocation, range)}, size);
    }
    if (isPrivate) {
      return allocation;
    }
    return volume
        .getMappingTable()
        .addMapping(this, range, allocation, mode == FileChannel.MapMode.READ_WRITE);
  }

  private void flushMappings() {
    for (int index = 0; index < inode.mappings.size(); index++) {
      MappingTable.flushStores(inode.mappings.get(index), inode.mappings.get(index).range);
    }
  }

  private void updateMappings(long start, long end) {
    for (int index = 0; index < inode.mappings.size(); index++) {
      inode.mappings.get(index).loadBytes(new Range(start, end));
    }
  }

  /** Shortens the file to {@code size}; makes no call if it is not longer than that. */
  public void truncateTo(long size) throws IOException {
    gate.checkNotFenced();
    if (size < inode.readSize()) {
      resizeFile(new StorageCall(CallKind.TRUNCATE, inode.path, null, size, 0));
    }
  }

  private void resizeFile(StorageCall call) throws IOException {
    gate.admitCall(call);
    flushMappings();
    long oldSize = inode.peekSize();
    long size = call.offset();
    long transaction = volume.getNextTransaction();
    volume.updateModificationTime(inode);
    volume.updateInode(inode, inode.state.addTruncation(size, transaction));
    volume.addOperation(Operation.createTruncation(call, transaction, inode.id));
    if (size < oldSize) {
      updateMappings(size, MAXIMUM_FILE_SIZE);
    }
  }

  /** Syncs the whole inode, whichever handle wrote to it, as Linux does. */
  public void syncInode(boolean includesMetadata) throws IOException {
    if (inode.isDirectory()) {
      gate.admitCall(CallKind.SYNC_DIRECTORY, inode.path);
      volume.updateJournal(volume.getJournal().syncDirectory(inode.id));
      return;
    }
    syncRange(WHOLE_FILE, includesMetadata);
  }

  void syncRange(Range range, boolean includesMetadata) throws IOException {
    CallKind kind = includesMetadata ? CallKind.SYNC : CallKind.DATA_SYNC;
    StorageCall call = new StorageCall(kind, inode.path, null, 0, 0);
    IoFault fault = gate.interceptCall(call);
    if (fault != null && inode.path.equals(volume.retryingPath)) {
      throw CallGate.createException(fault);
    }
    flushMappings();
    InodeState state = inode.state;
    if (fault == null || !state.isCoveredBy(range)) {
      volume.updateJournal(volume.getJournal().syncFile(state, includesMetadata));
    }
    if (!state.isCoveredBy(range)) {
      volume.updateInode(inode, state.syncRange(range, fault != null));
    } else {
      volume.updateInode(inode, fault == null ? state.completeSync() : state.failSync());
    }
    if (fault != null) {
      throw CallGate.createException(fault);
    }
  }

  public void closeFile() {
    if (!isClosed && !gate.isFenced()) {
      isClosed = true;
      inode.openCount--;
      if (!inode.hasName()) {
        volume.removeUnusedInodes();
      }
    }
  }
}
