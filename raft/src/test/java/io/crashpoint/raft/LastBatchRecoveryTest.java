package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.internal.Encoding;
import io.crashpoint.raft.internal.storage.CorruptStorageException;
import io.crashpoint.raft.internal.storage.LegacyDirectories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery tells damage to the last acknowledged batch from a torn write. */
class LastBatchRecoveryTest {
  private static final int A = 0;
  static final int SECOND_SLOT_OFFSET = 4096;
  static final RaftSettings SETTINGS =
      new RaftSettings(8 << 20, 7, 0, 0, 4, 2, 10, 100, 1000, true);

  private Path segment;
  private Path indexFile;
  private int batchOffset;
  private byte[] indexBeforeBatch;

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void writeAndStop() throws IOException {
    cluster = TestCluster.startServing(directory, SETTINGS, 1, 1);
    segment = cluster.getDirectory(A).resolve("log/0000000000000000001.log");
    indexFile = cluster.getDirectory(A).resolve("acknowledged-index");
    batchOffset = (int) Files.size(segment);
    indexBeforeBatch = Files.readAllBytes(indexFile);
    cluster.writeText("b");
    cluster.stopNode(A);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsOnDamageAtEachByteOfAcknowledgedBatches(boolean truncated) throws IOException {
    cluster.startNode(A);
    RaftNode leader = cluster.getNode(cluster.awaitLeader());
    // The commands that arrive during a write share the last batch.
    IntStream.range(0, 3)
        .mapToObj(count -> leader.proposeCommand(new byte[] {'c'}))
        .toList()
        .forEach(cluster::awaitResult);
    cluster.stopNode(A);
    byte[] content = Files.readAllBytes(segment);

    for (int offset = batchOffset; offset < content.length; offset++) {
      Files.write(segment, truncated ? Arrays.copyOf(content, offset) : content);
      if (!truncated) {
        TestFiles.flipBit(segment, offset);
      }
      assertThat(cluster.startNode(A).failure)
          .as("offset %d", offset)
          .isInstanceOf(CorruptStorageException.class);
    }
  }

  @Test
  void stopsOnDamageToBothBatchAndIndex() throws IOException {
    TestFiles.flipBit(segment, batchOffset);
    TestFiles.flipBit(indexFile, 10);

    assertThat(cluster.startNode(A).failure).isInstanceOf(CorruptStorageException.class);
  }

  @Test
  void stopsOnMissingSegmentAndDamagedIndex() throws IOException {
    cluster.startNode(A);
    cluster.writeText("c");
    cluster.awaitResult(cluster.getNode(A).takeSnapshot());
    cluster.writeText("d");
    cluster.stopNode(A);
    Files.delete(segment);
    TestFiles.flipBit(indexFile, 10);

    assertThat(cluster.startNode(A).failure).isInstanceOf(CorruptStorageException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, SECOND_SLOT_OFFSET + 10})
  void stopsOnShortenedLogAndDamagedSlot(int damagedOffset) throws IOException {
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), batchOffset));
    TestFiles.flipBit(indexFile, damagedOffset);

    assertThat(cluster.startNode(A).failure).hasMessageContaining("acknowledged index");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsOnShortenedLogWithoutIntactSlot(boolean deleted) throws IOException {
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), batchOffset));
    Files.write(indexFile, new byte[indexBeforeBatch.length]);
    if (deleted) {
      Files.delete(indexFile);
    }

    assertThat(cluster.startNode(A).failure).hasMessageContaining("acknowledged index is missing");
    assertThat(cluster.startLostNode(A).failure).isNull();
    assertThat(cluster.getStorageStatus(A)).isEqualTo(StorageStatus.LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void recoversFromTornIndex(int earlierBatchCount) throws IOException {
    cluster.startNode(A);
    cluster.writeText("c".repeat(1 + earlierBatchCount));
    byte[] previousContent = Files.readAllBytes(indexFile);
    cluster.writeText("d");
    cluster.stopNode(A);
    TestFiles.flipBit(indexFile, Arrays.mismatch(previousContent, Files.readAllBytes(indexFile)));

    cluster.startNode(A);

    cluster.awaitText(A, "ab" + "c".repeat(1 + earlierBatchCount) + "d");
  }

  @Test
  void enforcesAndConvertsIndexOfVersion1() throws IOException {
    ByteBuffer slot = ByteBuffer.allocate(20).putInt(0x43504149).putInt(1).putLong(3);
    Encoding.putChecksum(slot);
    Files.write(indexFile, slot.array());
    byte[] content = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(content, batchOffset));
    assertThat(cluster.startNode(A).failure).hasMessageContaining("acknowledged index 3");
    Files.write(segment, content);

    assertThat(cluster.startNode(A).failure).isNull();

    assertThat(indexFile).hasSize(indexBeforeBatch.length);
    cluster.writeText("c");
    cluster.stopNode(A);
    cluster.startNode(A);
    cluster.awaitText(A, "abc");
  }

  @Test
  void stopsOnIndexThatIsTruncatedToOneSlot() throws IOException {
    Files.write(indexFile, Arrays.copyOf(Files.readAllBytes(indexFile), 20));

    assertThat(cluster.startNode(A).failure).isInstanceOf(CorruptStorageException.class);
    assertThat(cluster.startLostNode(A).failure).isNull();
  }

  @Test
  void repeatsInterruptedIndexWriteInTheSameSlot() throws IOException {
    byte[] expected = Files.readAllBytes(indexFile);
    Files.write(indexFile, indexBeforeBatch);

    cluster.startNode(A);

    assertThat(indexFile).hasBinaryContent(expected);
  }

  @Test
  void restoredNodeAcceptsIndexThatWasCopiedAfterTheLog() throws IOException {
    Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), batchOffset));

    assertThat(cluster.startLostNode(A).recoveredState.catchingUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsUnacknowledgedBatchWithoutCopyingTheSegment(boolean torn) throws IOException {
    Files.write(indexFile, indexBeforeBatch);
    if (torn) {
      TestFiles.flipBit(segment, batchOffset);
    }
    Path link = Files.createLink(directory.resolve("link"), segment);

    cluster.startNode(A);

    cluster.writeText("c");
    cluster.awaitText(A, torn ? "ac" : "abc");
    assertThat(Files.isSameFile(link, segment)).isTrue();
  }

  @Test
  void copiesSegmentOfSeveralWindowsIfIndexIsAbsent() throws IOException {
    cluster.startNode(A);
    for (int commandBytes : new int[] {700_000, 700_000, 1_500_000, 1}) {
      cluster.awaitResult(
          cluster.getNode(cluster.awaitLeader()).proposeCommand(new byte[commandBytes]));
    }
    String text = cluster.getMember(A).stateMachine.getText();
    cluster.stopNode(A);
    LegacyDirectories.convertDirectory(cluster.getDirectory(A));

    cluster.startNode(A);
    cluster.stopNode(A);
    cluster.startNode(A);

    cluster.awaitText(A, text);
  }
}
