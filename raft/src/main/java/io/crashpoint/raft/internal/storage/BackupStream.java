package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.BackupSummary;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.internal.Encoding;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes a snapshot and the entries after it in the format of {@link BackupHeader}. */
public final class BackupStream extends InputStream {
  private final @Nullable SnapshotReader snapshot;
  private final Iterator<LogEntry> entries;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer frame;
  private long snapshotOffset;

  /** Closing the stream closes {@code snapshot}. */
  public BackupStream(UUID clusterId, @Nullable SnapshotReader snapshot, List<LogEntry> entries) {
    this.snapshot = snapshot;
    this.entries = entries.iterator();
    long snapshotIndex = snapshot == null ? 0 : snapshot.getMetadata().index();
    long snapshotTerm = snapshot == null ? 0 : snapshot.getMetadata().term();
    long lastTerm = entries.isEmpty() ? snapshotTerm : entries.get(entries.size() - 1).term();
    BackupHeader header =
        new BackupHeader(
            new BackupSummary(clusterId, snapshotIndex + entries.size(), lastTerm),
            snapshotIndex,
            snapshotTerm,
            snapshot == null ? 0 : snapshot.getDataBytes());
    frame = encodeFrame(header.encodeHeader(), BackupHeader.MAGIC, BackupHeader.VERSION);
  }

  @Override
  public int read() throws IOException {
    return hasBytes() ? Byte.toUnsignedInt(frame.get()) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    if (length > 0 && !hasBytes()) {
      return -1;
    }
    int byteCount = Math.min(length, frame.remaining());
    frame.get(bytes, offset, byteCount);
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    if (snapshot != null) {
      snapshot.closeFile();
    }
  }

  private boolean hasBytes() throws IOException {
    if (frame.hasRemaining()) {
      return true;
    }
    if (snapshot != null && snapshotOffset < snapshot.getDataBytes()) {
      byte[] block = new byte[snapshot.getBlockBytes(snapshotOffset)];
      snapshot.readBlock(snapshotOffset, block);
      snapshotOffset += block.length;
      frame = encodeFrame(block);
    } else if (entries.hasNext()) {
      LogEntry entry = entries.next();
      ByteBuffer content = ByteBuffer.allocate(Encoding.getSize(entry));
      Encoding.putEntry(content, entry);
      frame = encodeFrame(content.array());
    }
    return frame.hasRemaining();
  }

  private ByteBuffer encodeFrame(byte[] content, int... prefix) {
    ByteBuffer buffer = ByteBuffer.allocate((prefix.length + 2) * Integer.BYTES + content.length);
    for (int field : prefix) {
      buffer.putInt(field);
    }
    Encoding.putBytes(buffer, content);
    checksum.update(buffer.array(), 0, buffer.position());
    return buffer.putInt((int) checksum.getValue()).flip();
  }
}
