package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.internal.Encoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Reads and verifies the blocks of one snapshot file, on one executor at a time. It keeps the file
 * open, so it keeps working after a newer snapshot has replaced this one.
 */
public final class SnapshotReader {
  private final StorageFiles files;
  private final Path path;
  private final FileChannel channel;
  private final SnapshotFooter footer;

  SnapshotReader(StorageFiles files, Path path) throws IOException {
    this.files = files;
    this.path = path;
    channel = files.openChannel(path, StandardOpenOption.READ);
    footer = SnapshotFooter.readFooter(path, channel);
  }

  public SnapshotMetadata getMetadata() {
    return footer.metadata();
  }

  public long getDataBytes() {
    return footer.dataBytes();
  }

  /** Returns the size of the block at {@code offset}; 0 at the end of the data. */
  public int getBlockBytes(long offset) {
    return (int) Math.min(footer.blockBytes(), footer.dataBytes() - offset);
  }

  /** Reads the block at {@code offset} into the start of {@code block}; returns its checksum. */
  public int readBlock(long offset, byte[] block) throws IOException {
    int byteCount = getBlockBytes(offset);
    StorageFiles.readFully(channel, ByteBuffer.wrap(block, 0, byteCount), offset);
    int checksum = Encoding.computeChecksum(block, 0, byteCount);
    if (byteCount > 0 && checksum != footer.checksums()[(int) (offset / footer.blockBytes())]) {
      throw new CorruptStorageException(path, "checksum mismatch in the block at offset " + offset);
    }
    return checksum;
  }

  public void closeFile() throws IOException {
    files.closeChannel(channel);
  }
}
