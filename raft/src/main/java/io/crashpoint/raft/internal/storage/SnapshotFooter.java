package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.RaftSettings;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.internal.Encoding;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The end of a snapshot file. The state machine's bytes come first, from offset 0, so that blocks
 * are page-aligned and move between the file and a message without being re-framed.
 *
 * <pre>
 * magic, version, metadata, data size, block size, block checksums, checksum, footer size
 * </pre>
 *
 * @param blockBytes the size of every block but the last
 */
record SnapshotFooter(SnapshotMetadata metadata, long dataBytes, int blockBytes, int[] checksums) {
  private static final int MAGIC = 0x4350534e;
  private static final int VERSION = 2;
  private static final int VERSION_WITHOUT_TERM_STARTS = 1;
  private static final int FIXED_BYTES = 6 * Integer.BYTES + Long.BYTES;

  ByteBuffer encodeFooter() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            FIXED_BYTES
                + Encoding.getSize(metadata)
                + Math.multiplyExact(Integer.BYTES, checksums.length));
    Encoding.putMetadata(buffer.putInt(MAGIC).putInt(VERSION), metadata);
    buffer.putLong(dataBytes).putInt(blockBytes).putInt(checksums.length);
    for (int checksum : checksums) {
      buffer.putInt(checksum);
    }
    Encoding.putChecksum(buffer);
    return buffer.putInt(buffer.position()).flip();
  }

  static SnapshotFooter readFooter(Path path, FileChannel channel) throws IOException {
    long footerEnd = channel.size() - Integer.BYTES;
    if (footerEnd < 0) {
      throw new CorruptStorageException(path, "the file is too short for a footer");
    }
    ByteBuffer sizeField = ByteBuffer.allocate(Integer.BYTES);
    StorageFiles.readFully(channel, sizeField, footerEnd);
    int footerBytes = sizeField.getInt(0);
    if (footerBytes < 0 || footerBytes > footerEnd) {
      throw new CorruptStorageException(path, "footer size " + footerBytes + " is out of range");
    }
    byte[] bytes = new byte[footerBytes];
    StorageFiles.readFully(channel, ByteBuffer.wrap(bytes), footerEnd - footerBytes);
    try {
      return decodeFooter(bytes, footerEnd - footerBytes);
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      throw new CorruptStorageException(path, e);
    }
  }

  private static SnapshotMetadata decodeMetadata(ByteBuffer buffer) {
    if (buffer.limit() >= Long.BYTES
        && buffer.getInt(Integer.BYTES) == VERSION_WITHOUT_TERM_STARTS) {
      Encoding.verifyFormat(buffer, MAGIC, VERSION_WITHOUT_TERM_STARTS);
      return Encoding.getMetadataWithoutTermStarts(buffer);
    }
    Encoding.verifyFormat(buffer, MAGIC, VERSION);
    return Encoding.getMetadata(buffer);
  }

  private static SnapshotFooter decodeFooter(byte[] bytes, long footerOffset) {
    ByteBuffer buffer = Encoding.verifyChecksum(bytes);
    SnapshotMetadata metadata = decodeMetadata(buffer);
    long dataBytes = buffer.getLong();
    int blockBytes = buffer.getInt();
    int[] checksums = new int[Encoding.getLength(buffer, Integer.BYTES)];
    buffer.asIntBuffer().get(checksums);
    if (dataBytes != footerOffset
        || blockBytes <= 0
        || blockBytes > RaftSettings.MAX_CHUNK_BYTES
        || checksums.length != (dataBytes + blockBytes - 1) / blockBytes) {
      throw new IllegalArgumentException(
          "the footer at offset "
              + footerOffset
              + " describes "
              + dataBytes
              + " bytes in "
              + checksums.length
              + " blocks of "
              + blockBytes);
    }
    return new SnapshotFooter(metadata, dataBytes, blockBytes, checksums);
  }
}
