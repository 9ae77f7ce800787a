package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.internal.Encoding;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The bytes of a log segment: a header, then one record for each entry.
 *
 * <pre>
 * header: magic, version, base index, base term, sealed size, checksum
 * record: own offset, synced offset, entry size, entry, checksum
 * </pre>
 *
 * <p>The synced offset is how much of the file was durable when the record was written. A power
 * loss can leave intact records behind a torn one, but only from the same unsynced batch. So an
 * intact record whose synced offset is past a bad one proves damage to durable data. So does a bad
 * record within the sealed size, which was synced before the file got its name.
 */
final class SegmentFormat {
  static final int HEADER_BYTES = 4 * Integer.BYTES + 2 * Long.BYTES;

  private static final int MAGIC = 0x43504c47;
  private static final int VERSION = 1;
  private static final int SYNCED_OFFSET_FIELD = Integer.BYTES;
  private static final int ENTRY_SIZE_FIELD = 2 * Integer.BYTES;
  private static final int ENTRY_FIELD = 3 * Integer.BYTES;
  private static final int RECORD_OVERHEAD_BYTES = ENTRY_FIELD + Integer.BYTES;

  private SegmentFormat() {}

  static ByteBuffer encodeHeader(Segment segment) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION);
    buffer.putLong(segment.getBaseIndex()).putLong(segment.getBaseTerm());
    Encoding.putChecksum(buffer.putInt(segment.getSealedSize()));
    return buffer.flip();
  }

  static int getRecordSize(LogEntry entry) {
    return RECORD_OVERHEAD_BYTES + Encoding.getSize(entry);
  }

  /** Encodes the batch {@code entries}, which will be written at the durable end {@code offset}. */
  static void putRecords(ByteBuffer buffer, List<LogEntry> entries, int offset) {
    for (LogEntry entry : entries) {
      int start = buffer.position();
      buffer.putInt(offset + start).putInt(offset).putInt(Encoding.getSize(entry));
      Encoding.putEntry(buffer, entry);
      buffer.putInt(Encoding.computeChecksum(buffer, start, buffer.position() - start));
    }
  }

  /**
   * Adds the entries in {@code content} to {@code entries}. The returned segment is shorter than
   * {@code content} if the file ends in a torn batch.
   */
  static Segment decodeSegment(Path path, byte[] content, List<LogEntry> entries)
      throws CorruptStorageException {
    try {
      ByteBuffer header = Encoding.verifyChecksum(Arrays.copyOf(content, HEADER_BYTES));
      Encoding.verifyFormat(header, MAGIC, VERSION);
      Segment segment = new Segment(path, Encoding.getCounter(header), Encoding.getCounter(header));
      segment.setSealedSize(header.getInt());
      ByteBuffer file = ByteBuffer.wrap(content);
      while (isRecordIntact(file, segment.getSize())) {
        int entryBytes = file.getInt(segment.getSize() + ENTRY_SIZE_FIELD);
        LogEntry entry = Encoding.getEntry(file.slice(segment.getSize() + ENTRY_FIELD, entryBytes));
        if (entry.index() != segment.getLastIndex() + 1) {
          throw new CorruptStorageException(
              path, "entry " + entry.index() + " follows entry " + segment.getLastIndex());
        }
        entries.add(entry);
        segment.addRecord(RECORD_OVERHEAD_BYTES + entryBytes);
      }
      if (segment.getSize() < segment.getSealedSize() || wasSynced(file, segment.getSize())) {
        throw new CorruptStorageException(
            path, "the synced record at offset " + segment.getSize() + " is damaged");
      }
      return segment;
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw new CorruptStorageException(path, e);
    }
  }

  private static boolean isRecordIntact(ByteBuffer file, int offset) {
    int availableBytes = file.limit() - offset - RECORD_OVERHEAD_BYTES;
    if (availableBytes < 0 || file.getInt(offset) != offset) {
      return false;
    }
    int entryBytes = file.getInt(offset + ENTRY_SIZE_FIELD);
    return entryBytes >= 0
        && entryBytes <= availableBytes
        && file.getInt(offset + ENTRY_FIELD + entryBytes)
            == Encoding.computeChecksum(file, offset, ENTRY_FIELD + entryBytes);
  }

  /** Returns whether a later record proves that the byte at {@code badOffset} was durable. */
  private static boolean wasSynced(ByteBuffer file, int badOffset) {
    for (int offset = badOffset + 1; offset < file.limit(); offset++) {
      if (isRecordIntact(file, offset) && file.getInt(offset + SYNCED_OFFSET_FIELD) > badOffset) {
        return true;
      }
    }
    return false;
  }
}
