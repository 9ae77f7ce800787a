package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.internal.storage.CorruptStorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unreadable slot of the acknowledged index, beside a last batch of several records. */
class DamagedSlotRecoveryTest {
  private static final int A = 0;
  private static final int HEADER_BYTES = 32;
  private static final int RECORD_BYTES = 38;
  private static final int BATCH_RECORD_COUNT = 5;
  private static final int SMALL_SEGMENT_BYTES = HEADER_BYTES + 2 * RECORD_BYTES;
  private static final int LARGE_SEGMENT_BYTES = 1 << 20;

  @TempDir Path directory;
  private TestCluster cluster;
  private Path indexFile;
  private byte[] indexBeforeTwoBatches;
  private byte[] indexBeforeLastBatch;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void stopsOnEachCutOfTheLastBatch(int segmentBytes) throws IOException {
    writeTwoBatches(segmentBytes);
    damageChangedSlot(indexBeforeLastBatch);

    assertEachCutStopsTheNode();
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void stopsOnEachCutOfBatchesThatRecoveryAcknowledged(int segmentBytes) throws IOException {
    writeTwoBatches(segmentBytes);
    Files.write(indexFile, indexBeforeTwoBatches);
    recoverAndStopNode();
    damageChangedSlot(indexBeforeTwoBatches);

    assertEachCutStopsTheNode();
  }

  /** One crash tears the batch, and the next tears whatever recovery writes in place. */
  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void restartsAfterTornBatchAndTornIndexRepair(int segmentBytes) throws IOException {
    writeTwoBatches(segmentBytes);
    Files.write(indexFile, indexBeforeLastBatch);
    int tornSlotCount = 0;

    for (int cutCount = 0; cutCount <= BATCH_RECORD_COUNT; cutCount++) {
      Path image = directory.resolve("image-" + cutCount);
      TestFiles.copyTree(cluster.getDirectory(A), image);
      Path link = Files.createLink(directory.resolve("link-" + cutCount), indexFile);
      int expectedCount = recoverAndStopNode().entries().size();
      if (Files.isSameFile(link, indexFile)
          && !Arrays.equals(indexBeforeLastBatch, Files.readAllBytes(indexFile))) {
        damageChangedSlot(indexBeforeLastBatch);
        tornSlotCount++;
      }

      assertThat(recoverAndStopNode().entries()).hasSize(expectedCount);

      TestFiles.replaceTree(image, cluster.getDirectory(A));
      cutLog();
    }
    assertThat(tornSlotCount).isEqualTo(segmentBytes == LARGE_SEGMENT_BYTES ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {SMALL_SEGMENT_BYTES, LARGE_SEGMENT_BYTES})
  void restartsAfterTornSlotOfCompleteBatch(int segmentBytes) throws IOException {
    writeTwoBatches(segmentBytes);
    damageChangedSlot(indexBeforeLastBatch);

    assertThat(cluster.startNode(A).failure).isNull();

    cluster.awaitText(A, "a" + "b".repeat(1 + BATCH_RECORD_COUNT));
  }

  /** The commands that arrive during the write of the first one share the last batch. */
  private void writeTwoBatches(int segmentBytes) throws IOException {
    RaftSettings settings = new RaftSettings(segmentBytes, 7, 0, 0, 4, 2, 10, 100, 1000, true);
    cluster = TestCluster.startServing(directory, settings, 1, 1);
    indexFile = cluster.getDirectory(A).resolve("acknowledged-index");
    indexBeforeTwoBatches = Files.readAllBytes(indexFile);
    cluster.getMember(A).logDelayMillis = 1;
    var proposals =
        Stream.generate(() -> cluster.getNode(A).proposeCommand(new byte[] {'b'}))
            .limit(1 + BATCH_RECORD_COUNT)
            .toList();
    cluster.awaitResult(proposals.get(0));
    indexBeforeLastBatch = Files.readAllBytes(indexFile);
    proposals.forEach(cluster::awaitResult);
    cluster.stopNode(A);
  }

  private RecoveredState recoverAndStopNode() {
    TestCluster.Member member = cluster.startNode(A);
    assertThat(member.failure).isNull();
    cluster.stopNode(A);
    return member.recoveredState;
  }

  private void damageChangedSlot(byte[] previousContent) throws IOException {
    TestFiles.flipBit(indexFile, Arrays.mismatch(previousContent, Files.readAllBytes(indexFile)));
  }

  private void assertEachCutStopsTheNode() throws IOException {
    for (int cutCount = 1; !listSegments().isEmpty(); cutCount++) {
      cutLog();
      assertThat(cluster.startNode(A).failure)
          .as("failure after %d cuts", cutCount)
          .isInstanceOf(CorruptStorageException.class);
    }
  }

  /** Removes the last record, or the last segment if that has none. */
  private void cutLog() throws IOException {
    List<Path> segments = listSegments();
    Path segment = segments.get(segments.size() - 1);
    byte[] content = Files.readAllBytes(segment);
    if (content.length == HEADER_BYTES) {
      Files.delete(segment);
    } else {
      Files.write(
          segment, Arrays.copyOf(content, Math.max(HEADER_BYTES, content.length - RECORD_BYTES)));
    }
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> paths = Files.list(cluster.getDirectory(A).resolve("log"))) {
      return paths.sorted().toList();
    }
  }
}
