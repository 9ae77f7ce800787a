package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyDetectorTest {
  private static final List<String> FILE_NAMES = List.of("marker-0", "marker-1", "marker-state");

  @TempDir Path directory;
  private Path node;
  private Path backup;

  @BeforeEach
  void createBackup() throws Exception {
    node = Files.createDirectory(directory.resolve("node"));
    backup = directory.resolve("backup");
    RaftNode.formatStorage(0, node, NodeSet.of(0));
    RaftNode.formatStorage(0, backup, NodeSet.of(0));
    assertThat(isMarkedLostAtStart(node)).isFalse();
    // Exceeds the granularity of the kernel's file times.
    Thread.sleep(20);
    copyFiles(node, backup, FILE_NAMES);
  }

  @Test
  void acceptsRestartRenameAndInterruptedRenewal() throws IOException {
    Files.writeString(node.resolve("marker-1"), "\n");
    assertThat(isMarkedLostAtStart(node)).isFalse();
    assertThat(isMarkedLostAtStart(node)).isFalse();
    assertThat(isMarkedLostAtStart(Files.move(node, directory.resolve("moved")))).isFalse();
  }

  @Test
  void detectsRestoreThatSkipsFilesOfEqualContent() throws IOException {
    CopyDetector running = new CopyDetector(node);
    running.renewMarkers();
    copyFiles(backup, node, List.of("marker-state"));
    assertThatThrownBy(running::renewMarkers).hasMessageContaining("while the node was running");
    assertThat(isMarkedLostAtStart(node)).isTrue();
  }

  @Test
  void marksCopyAsLostOnce() throws IOException {
    assertThat(new CopyDetector(backup).getDiskOrigin()).isEqualTo(Event.DiskOrigin.UNKNOWN);
    assertThat(isMarkedLostAtStart(backup)).isTrue();
    assertThat(new CopyDetector(backup).getDiskOrigin()).isEqualTo(Event.DiskOrigin.RETAINED);
  }

  @Test
  void keepsEvidenceAfterWriteError() throws IOException {
    Path obstacle = Files.createDirectories(backup.resolve("hard-state.tmp/file"));
    assertThatThrownBy(() -> isMarkedLostAtStart(backup)).isInstanceOf(IOException.class);
    Files.delete(obstacle);

    assertThat(isMarkedLostAtStart(backup)).isTrue();
  }

  @Test
  void marksUnconfirmedCopyOfRelease040AsLost() throws IOException {
    Path stateFile = node.resolve("marker-state");
    Files.writeString(stateFile, Files.readString(stateFile).replaceFirst("2 (.*) \\w+", "1 $1 1"));

    assertThat(isMarkedLostAtStart(node)).isTrue();
  }

  @Test
  void tornStateIsNoEvidenceOfACopy() throws IOException {
    Path stateFile = node.resolve("marker-state");
    Files.writeString(stateFile, Files.readString(stateFile).replaceFirst(" 1(\\d{18})", " 2$1"));
    assertThat(isMarkedLostAtStart(node)).isFalse();

    Files.write(stateFile, new byte[33]);
    assertThat(isMarkedLostAtStart(node)).isFalse();
  }

  @Test
  void tornPositionContinuesFromTheClock() throws IOException {
    Files.write(Incarnation.getPositionFile(node), new byte[31]);

    Incarnation incarnation =
        Incarnation.countStart(
            node, new TracePosition(5, 0), Event.DiskOrigin.RETAINED, Instant.EPOCH);

    assertThat(incarnation)
        .isEqualTo(new Incarnation(EventSink.MIN_CLOCK_INCARNATION, Event.DiskOrigin.UNKNOWN));
  }

  /** Only the mark changes the hard state of a stopped node. */
  private static boolean isMarkedLostAtStart(Path nodeDirectory) throws IOException {
    byte[] hardState = Files.readAllBytes(nodeDirectory.resolve("hard-state"));
    CopyDetector detector = new CopyDetector(nodeDirectory);
    detector.markCopyAsLost();
    detector.renewMarkers();
    return !Arrays.equals(hardState, Files.readAllBytes(nodeDirectory.resolve("hard-state")));
  }

  private static void copyFiles(Path source, Path target, List<String> names) throws IOException {
    for (String name : names) {
      Files.copy(
          source.resolve(name),
          target.resolve(name),
          StandardCopyOption.COPY_ATTRIBUTES,
          StandardCopyOption.REPLACE_EXISTING);
    }
  }
}
