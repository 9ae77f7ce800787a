package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.admin.Backups;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports and starts of directories that are damaged, or were copied while their node ran. */
class DamagedExportTest {
  private static final String TEXT = "abcdefghijklmnopqrstuvwxyz";

  @TempDir Path directory;
  private TestCluster cluster;
  private Path node;
  private Path file;
  private long lastIndex;

  @BeforeEach
  void writeLog() throws IOException {
    file = directory.resolve("backup");
    cluster = TestCluster.startServing(directory.resolve("cluster"), TestCluster.SETTINGS, 3, 3);
    node = cluster.getDirectory(2);
    cluster.writeText(TEXT.substring(1));
    cluster.awaitText(2, TEXT);
    cluster.close();
    lastIndex = Backups.inspectDirectory(node).lastIndex();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void missingEntriesAreReportedAfterEachStartOfLostNodeUntilItCatchesUp() throws IOException {
    Files.delete(getSegment(-1));
    long missingCount = Backups.inspectDirectory(node).missingEntryCount();

    for (int startCount = 0; startCount < 2; startCount++) {
      startAndStopLostNode();
      assertExportRefused("lacks its last " + missingCount + " synced");
    }

    assertCatchUp();
    assertThat(exportWithLosses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "empty", "one slot"})
  void damagedAcknowledgedIndexDoesNotHideTruncation(String damage) throws IOException {
    Path indexFile = node.resolve("acknowledged-index");
    switch (damage) {
      case "deleted" -> Files.delete(indexFile);
      case "empty" -> Files.write(indexFile, new byte[0]);
      default -> TestFiles.flipBit(indexFile, 0);
    }
    Files.delete(getSegment(-1));

    assertExportRefused("may lack synced entries");
    startAndStopLostNode();
    assertExportRefused("may lack synced entries");
  }

  @Test
  void exportWarnsOnlyIfEveryDirectoryIsLost() throws IOException {
    startAndStopLostNode();
    List<String> warnings = new ArrayList<>();
    ExportOptions options =
        new ExportOptions(
            RaftNode.NO_CLUSTER_ID, ExportOptions.DEFAULTS.lossHandler(), warnings::add);

    Backups.exportDirectories(List.of(node, cluster.getDirectory(0)), file, options);
    assertThat(warnings).isEmpty();
    Backups.exportDirectories(List.of(node), file, options);
    assertThat(warnings).singleElement().asString().contains("is lost");
  }

  @Test
  void everyFlippedByteIsReportedAndLeavesExportablePrefix() throws IOException {
    Path segment = getSegment(1);
    for (int offset = 0; offset < Files.size(segment); offset += 7) {
      TestFiles.flipBit(segment, offset);

      assertExportRefused("lacks its last");
      assertThat(exportWithLosses()).hasSize(1);
      long exportedIndex = Backups.verifyBackup(file).lastIndex();
      assertThat(exportedIndex).isBetween(1L, lastIndex - 1);
      assertThat(Backups.inspectDirectory(node).missingEntryCount())
          .isEqualTo(lastIndex - exportedIndex);
      assertThat(
              Backups.exportDirectories(List.of(node, cluster.getDirectory(0)), file).lastIndex())
          .isEqualTo(lastIndex);
      TestFiles.flipBit(segment, offset);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void copyWithoutCompactedSegmentCatchesUp(int position) throws IOException {
    Files.delete(getSegment(position));
    byte[] lastSegment = Files.readAllBytes(getSegment(-1));
    Path detachedSegment = Path.of(getSegment(-1) + ".detached");

    startAndStopLostNode();

    assertThat(detachedSegment).hasBinaryContent(lastSegment);
    assertExportRefused("lacks its last");
    assertCatchUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyWithHardStateOfAnotherTimeCatchesUp(boolean newer) throws IOException {
    Path copy = directory.resolve("copy");
    TestFiles.copyTree(node, copy);
    for (int roundCount = 0; roundCount < 2; roundCount++) {
      List.of(0, 1, 2).forEach(cluster::startNode);
      cluster.waitUntilConfirmed(2);
      cluster.close();
    }
    Path target = newer ? copy : node;
    Files.copy(
        (newer ? node : copy).resolve("hard-state"),
        target.resolve("hard-state"),
        StandardCopyOption.REPLACE_EXISTING);
    if (newer) {
      TestFiles.replaceTree(copy, node);
    }

    startAndStopLostNode();

    assertCatchUp();
  }

  @Test
  void hardStateOfEarlierTermDoesNotHideTruncation() throws IOException {
    byte[] earlierState = Files.readAllBytes(node.resolve("hard-state"));
    List.of(0, 1, 2).forEach(cluster::startNode);
    cluster.waitUntilConfirmed(2);
    cluster.writeText(TEXT);
    cluster.awaitText(2, TEXT + TEXT);
    cluster.close();
    Files.write(node.resolve("hard-state"), earlierState);
    Files.delete(getSegment(-1));

    assertExportRefused("lacks its last");
  }

  @Test
  void gapBehindSnapshotLosesNothing() throws IOException {
    Path firstSegment = getSegment(0);
    byte[] content = Files.readAllBytes(firstSegment);
    List.of(0, 1, 2).forEach(cluster::startNode);
    cluster.awaitText(2, TEXT);
    cluster.awaitResult(cluster.getNode(2).takeSnapshot());
    cluster.writeText("!");
    cluster.awaitText(2, TEXT + "!");
    cluster.close();
    Files.write(firstSegment, content);

    assertThat(exportWithLosses()).isEmpty();
    cluster.startLostNode(2);
    assertThat(cluster.getMember(2).failure).isNull();
  }

  private void startAndStopLostNode() throws IOException {
    assertThat(cluster.startLostNode(2).failure).isNull();
    cluster.runFor(10);
    cluster.stopNode(2);
  }

  private void assertCatchUp() {
    List.of(0, 1, 2).forEach(cluster::startNode);
    cluster.waitUntilConfirmed(2);
    cluster.awaitText(2, TEXT);
    cluster.close();
  }

  private void assertExportRefused(String expectedMessage) {
    assertThatThrownBy(() -> Backups.exportDirectories(List.of(node), file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private List<String> exportWithLosses() throws IOException {
    List<String> losses = new ArrayList<>();
    Backups.exportDirectories(
        List.of(node), file, new ExportOptions(RaftNode.NO_CLUSTER_ID, losses::add, warning -> {}));
    return losses;
  }

  /** A negative {@code position} counts from the end. */
  private Path getSegment(int position) throws IOException {
    List<Path> segments =
        TestFiles.listTree(node).stream().filter(path -> path.toString().endsWith(".log")).toList();
    return segments.get(Math.floorMod(position, segments.size()));
  }
}
