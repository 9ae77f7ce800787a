package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.BackupSummary;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.RaftSettings;
import io.crashpoint.raft.internal.Encoding;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Decodes and verifies a backup: first all blocks of the snapshot, then all entries. */
public final class BackupReader {
  private static final int MAX_FRAME_BYTES =
      Math.max(RaftSettings.MAX_CHUNK_BYTES, Encoding.getCommandSize(LogEntry.MAX_COMMAND_BYTES));

  private final InputStream input;
  private final Path path;
  private final CRC32C checksum = new CRC32C();
  private final BackupHeader header;
  private long offset;
  private long snapshotOffset;
  private long lastIndex;

  /** Reads the header from {@code input}, which failures name {@code path}. */
  BackupReader(InputStream input, Path path) throws IOException {
    this.input = new BufferedInputStream(input);
    this.path = path;
    try {
      Encoding.verifyFormat(
          readCoveredBytes(2 * Integer.BYTES), BackupHeader.MAGIC, BackupHeader.VERSION);
      header = BackupHeader.decodeHeader(readFrame());
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw new CorruptStorageException(
          path, "not a backup of this or an earlier release: " + e.getMessage());
    }
    lastIndex = header.snapshotIndex();
  }

  /** Reads and verifies all of {@code file}. */
  public static BackupSummary verifyFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return new BackupReader(input, file).verifyContent();
    }
  }

  private BackupSummary verifyContent() throws IOException {
    boolean ended = false;
    while (!ended) {
      ended = readBlock() == null && readEntry() == null;
    }
    return getSummary();
  }

  BackupHeader getHeader() {
    return header;
  }

  BackupSummary getSummary() {
    return header.summary();
  }

  /** Returns null after the last block. */
  byte @Nullable [] readBlock() throws IOException {
    if (snapshotOffset >= header.snapshotBytes()) {
      return null;
    }
    byte[] block = readFrame().array();
    snapshotOffset += block.length;
    return block;
  }

  /** Returns null after the last entry. */
  @Nullable LogEntry readEntry() throws IOException {
    if (lastIndex >= getSummary().lastIndex()) {
      if (input.read() >= 0) {
        throw new CorruptStorageException(
            path, "bytes follow the end of the backup at offset " + offset);
      }
      return null;
    }
    lastIndex++;
    try {
      return Encoding.getEntry(readFrame());
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw new CorruptStorageException(path, e);
    }
  }

  private ByteBuffer readFrame() throws IOException {
    long frameOffset = offset;
    int size = readCoveredBytes(Integer.BYTES).getInt();
    if (size >= 0 && size <= MAX_FRAME_BYTES) {
      ByteBuffer content = readCoveredBytes(size);
      if (readBytes(Integer.BYTES).getInt() == (int) checksum.getValue()) {
        return content;
      }
    }
    throw new CorruptStorageException(
        path, "the backup is damaged in the frame at offset " + frameOffset);
  }

  private ByteBuffer readCoveredBytes(int byteCount) throws IOException {
    ByteBuffer bytes = readBytes(byteCount);
    checksum.update(bytes.duplicate());
    return bytes;
  }

  private ByteBuffer readBytes(int byteCount) throws IOException {
    byte[] bytes = input.readNBytes(byteCount);
    offset += bytes.length;
    if (bytes.length < byteCount) {
      throw new CorruptStorageException(path, "the backup is truncated at offset " + offset);
    }
    return ByteBuffer.wrap(bytes);
  }
}
