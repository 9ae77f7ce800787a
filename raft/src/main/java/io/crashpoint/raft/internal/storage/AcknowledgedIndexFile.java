package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.internal.Encoding;
import io.crashpoint.raft.internal.TaskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The index through which the log is synced and may have been acknowledged. It tells damage to the
 * last batch from a torn write. The file has two slots, each at the start of its own block:
 *
 * <pre>
 * magic, version, index, term, checksum
 * </pre>
 *
 * <p>The index is raised in place, in alternating slots, and only while the log has no unsynced
 * record. So a crash tears one slot or the log, and never more. The index that is written in place
 * is always the first end of a batch after the other slot's index. So if one slot is unreadable, a
 * log that ends with a complete batch beyond the other slot lacks nothing, and no crash leaves any
 * other log.
 *
 * <p>The term is that of the entry at the index. Only an export reads it: in a copy of a running
 * node, no other file bounds the terms of the entries that the copied log lacks.
 *
 * <p>A file of version 1 has one slot, and versions 1 and 2 have no term. The first save replaces
 * them.
 */
final class AcknowledgedIndexFile {
  /** There is no file, as in a directory of a release before 0.4.0, or one marked as lost. */
  static final long ABSENT = -1;

  /** A slot is torn or damaged. */
  static final long UNREADABLE = -2;

  /** The slot is of an earlier version, or a truncation has lowered its index. */
  static final long UNKNOWN_TERM = -1;

  static final String FILE_NAME = "acknowledged-index";
  private static final int MAGIC = 0x43504149;
  private static final int VERSION = 3;
  private static final int INDEX_ONLY_VERSION = 2;
  private static final int SINGLE_SLOT_VERSION = 1;
  private static final int INDEX_ONLY_SLOT_BYTES = 3 * Integer.BYTES + Long.BYTES;
  private static final int SLOT_BYTES = INDEX_ONLY_SLOT_BYTES + Long.BYTES;
  private static final int BLOCK_BYTES = 4096;
  private static final int FILE_BYTES = BLOCK_BYTES + SLOT_BYTES;

  private final StorageFiles files;
  private final TaskQueue queue;
  private final Path directory;
  private final Path path;
  private long intactIndex = ABSENT;
  private long savedTerm = UNKNOWN_TERM;
  private long logEndIndex;
  private long logEndTerm = UNKNOWN_TERM;
  private boolean writableInPlace;
  private boolean slotsEqual;
  private int nextSlotOffset;
  private boolean nextSlotNewest;
  private @Nullable FileChannel channel;

  AcknowledgedIndexFile(StorageFiles files, TaskQueue queue, Path directory) {
    this.files = files;
    this.queue = queue;
    this.directory = directory;
    path = directory.resolve(FILE_NAME);
  }

  /** Returns the saved index, {@link #ABSENT} or {@link #UNREADABLE}. */
  long readIndex() throws IOException {
    if (!StorageFiles.listFiles(directory, FILE_NAME).contains(path)) {
      return ABSENT;
    }
    byte[] bytes = Files.readAllBytes(path);
    writableInPlace = bytes.length == FILE_BYTES;
    if (!writableInPlace && bytes.length != BLOCK_BYTES + INDEX_ONLY_SLOT_BYTES) {
      boolean singleSlot =
          bytes.length == INDEX_ONLY_SLOT_BYTES
              && ByteBuffer.wrap(bytes).getInt(Integer.BYTES) == SINGLE_SLOT_VERSION;
      intactIndex = singleSlot ? decodeSlot(bytes, 0, SINGLE_SLOT_VERSION) : UNREADABLE;
      return intactIndex;
    }
    int version = writableInPlace ? VERSION : INDEX_ONLY_VERSION;
    long firstIndex = decodeSlot(bytes, 0, version);
    long secondIndex = decodeSlot(bytes, BLOCK_BYTES, version);
    intactIndex = Math.max(firstIndex, secondIndex);
    slotsEqual = writableInPlace && firstIndex == secondIndex;
    long newestIndex = Math.min(firstIndex, secondIndex) == UNREADABLE ? UNREADABLE : intactIndex;
    // The sync of the newest slot may have failed, so only the other one is certainly on disk.
    nextSlotOffset = firstIndex == newestIndex ? 0 : BLOCK_BYTES;
    nextSlotNewest = newestIndex != UNREADABLE && !slotsEqual;
    return newestIndex;
  }

  /**
   * Returns the highest index in an intact slot, or else {@link #ABSENT} or {@link #UNREADABLE}.
   */
  long getIntactIndex() {
    return intactIndex;
  }

  /** Returns the highest term that {@link #readIndex} found, or {@link #UNKNOWN_TERM}. */
  long getSavedTerm() {
    return savedTerm;
  }

  /** A later save of {@code index} records {@code term} with it. */
  void setLogEnd(long index, long term) {
    logEndIndex = index;
    logEndTerm = term;
  }

  boolean isInBothSlots(long index) {
    return slotsEqual && intactIndex == index;
  }

  private long decodeSlot(byte[] fileBytes, int offset, int version)
      throws CorruptStorageException {
    int slotBytes = version == VERSION ? SLOT_BYTES : INDEX_ONLY_SLOT_BYTES;
    byte[] bytes = Arrays.copyOfRange(fileBytes, offset, offset + slotBytes);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int checksumOffset = slotBytes - Integer.BYTES;
    if (buffer.getInt(checksumOffset) != Encoding.computeChecksum(bytes, 0, checksumOffset)) {
      return UNREADABLE;
    }
    try {
      Encoding.verifyFormat(buffer, MAGIC, version);
      long index = Encoding.getCounter(buffer);
      if (version == VERSION) {
        savedTerm = Math.max(savedTerm, buffer.getLong());
      }
      return index;
    } catch (IllegalArgumentException e) {
      throw new CorruptStorageException(path, e);
    }
  }

  /** Makes {@code index} durable before the running job continues. */
  void saveIndex(long index) throws IOException {
    if (!writableInPlace || intactIndex < 0 || index < intactIndex) {
      replaceIndex(index);
    } else if (!isInBothSlots(index)) {
      if (nextSlotNewest && index > intactIndex) {
        // The log grew after the newest slot's sync. The other slot may hold an unsynced write.
        nextSlotOffset = BLOCK_BYTES - nextSlotOffset;
      }
      nextSlotNewest = false;
      StorageFiles.writeFully(getChannel(), encodeIndex(index), nextSlotOffset);
      intactIndex = index;
      slotsEqual = false;
      nextSlotOffset = BLOCK_BYTES - nextSlotOffset;
      queue.insertSteps(this::syncContent);
    }
  }

  /**
   * Like {@link #saveIndex}, for an index that may be lower. After a failed sync in place, recovery
   * would read the lower index while the disk still held the higher one.
   */
  void replaceIndex(long index) throws IOException {
    files.closeChannel(channel);
    channel = null;
    intactIndex = index;
    writableInPlace = true;
    slotsEqual = true;
    nextSlotOffset = 0;
    nextSlotNewest = false;
    TemporaryFile file = new TemporaryFile(files, path);
    ByteBuffer content = ByteBuffer.allocate(FILE_BYTES).put(encodeIndex(index));
    file.appendBytes(content.position(BLOCK_BYTES).put(encodeIndex(index)).flip());
    queue.insertSteps(
        file::syncContent, file::renameToTarget, () -> StorageFiles.syncDirectory(directory));
  }

  private ByteBuffer encodeIndex(long index) {
    ByteBuffer buffer = ByteBuffer.allocate(SLOT_BYTES).putInt(MAGIC).putInt(VERSION);
    long term = index == logEndIndex ? logEndTerm : UNKNOWN_TERM;
    Encoding.putChecksum(buffer.putLong(index).putLong(term));
    return buffer.flip();
  }

  void syncContent() throws IOException {
    getChannel().force(false);
  }

  private FileChannel getChannel() throws IOException {
    if (channel == null) {
      channel = files.openChannel(path, StandardOpenOption.WRITE);
    }
    return channel;
  }
}
