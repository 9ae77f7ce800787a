package io.crashpoint.raft.internal.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftSettings;
import io.crashpoint.raft.SnapshotMetadata;
import io.crashpoint.raft.internal.Encoding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFileTest {
  private static final SnapshotMetadata METADATA =
      new SnapshotMetadata(9, 2, Configuration.ofVoters(NodeSet.of(0, 1, 2)));

  @TempDir Path directory;
  private final StorageFiles files = new StorageFiles();

  @AfterEach
  void closeFiles() throws IOException {
    files.closeAllChannels();
  }

  @Test
  void everyDamagedByteAndEveryTruncationIsDetected() throws IOException {
    Path path = directory.resolve("snapshot");
    SnapshotWriter writer = new SnapshotWriter(new TemporaryFile(files, path), METADATA);
    for (byte[] block : List.of(new byte[] {1, 2, 3}, new byte[] {4, 5, 6}, new byte[] {7})) {
      writer.appendBlock(ByteBuffer.wrap(block), Encoding.computeChecksum(block, 0, block.length));
    }
    writer.appendFooter();
    writer.getFile().renameToTarget();
    assertThat(readData(path)).containsExactly(1, 2, 3, 4, 5, 6, 7);

    byte[] original = Files.readAllBytes(path);
    for (int offset = 0; offset < original.length; offset++) {
      byte[] damaged = original.clone();
      damaged[offset] ^= 0x40;
      for (byte[] content : List.of(damaged, Arrays.copyOf(original, offset))) {
        Files.write(path, content);
        assertThatThrownBy(() -> readData(path)).isInstanceOf(CorruptStorageException.class);
      }
    }
  }

  @Test
  void readsBlockBeyondTwoGibibytesOfSparseFile() throws IOException {
    Path path = directory.resolve("snapshot");
    int blockBytes = RaftSettings.MAX_CHUNK_BYTES;
    long offset = 3L << 30;
    byte[] lastBlock = {42};
    int[] checksums = new int[(int) (offset / blockBytes) + 1];
    checksums[checksums.length - 1] = Encoding.computeChecksum(lastBlock, 0, 1);
    FileChannel channel =
        files.openChannel(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    StorageFiles.writeFully(channel, ByteBuffer.wrap(lastBlock), offset);
    StorageFiles.writeFully(
        channel,
        new SnapshotFooter(METADATA, offset + 1, blockBytes, checksums).encodeFooter(),
        offset + 1);

    SnapshotReader reader = new SnapshotReader(files, path);
    byte[] block = new byte[reader.getBlockBytes(offset)];
    reader.readBlock(offset, block);

    assertThat(block).isEqualTo(lastBlock);
  }

  private byte[] readData(Path path) throws IOException {
    SnapshotReader reader = new SnapshotReader(files, path);
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    while (data.size() < reader.getDataBytes()) {
      byte[] block = new byte[reader.getBlockBytes(data.size())];
      reader.readBlock(data.size(), block);
      data.writeBytes(block);
    }
    return data.toByteArray();
  }
}
