package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.StartMode;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyDetectorTest {
  private static final List<String> FILE_NAMES = List.of("marker-0", "marker-1", "marker-state");

  @TempDir Path directory;
  private Path node;
  private Path backup;

  @BeforeEach
  void createBackup() throws Exception {
    node = Files.createDirectory(directory.resolve("node"));
    backup = Files.createDirectory(directory.resolve("backup"));
    assertThat(startNode(node)).isEqualTo(StartMode.NORMAL);
    // Exceeds the granularity of the kernel's file times.
    Thread.sleep(20);
    copyFiles(node, backup, FILE_NAMES);
  }

  @Test
  void acceptsRestartRenameAndInterruptedRenewal() throws IOException {
    Files.writeString(node.resolve("marker-1"), "\n");
    assertThat(startNode(node)).isEqualTo(StartMode.NORMAL);
    assertThat(startNode(node)).isEqualTo(StartMode.NORMAL);
    assertThat(startNode(Files.move(node, directory.resolve("moved")))).isEqualTo(StartMode.NORMAL);
  }

  @Test
  void treatsCopyAsRestoredUntilConfirmed() throws IOException {
    assertThat(new CopyDetector(backup).getDiskOrigin()).isEqualTo(Event.DiskOrigin.UNKNOWN);
    assertThat(startNode(backup)).isEqualTo(StartMode.RESTORED);
    assertThat(startNode(backup)).isEqualTo(StartMode.RESTORED);

    CopyDetector detector = new CopyDetector(backup);
    assertThat(detector.getDiskOrigin()).isEqualTo(Event.DiskOrigin.RETAINED);
    assertThatThrownBy(() -> detector.chooseStartMode(false, true))
        .hasMessageContaining("--restored");
    assertThat(detector.chooseStartMode(true, true)).isEqualTo(StartMode.TRUSTED);
    detector.confirmStorage();
    assertThat(startNode(backup)).isEqualTo(StartMode.NORMAL);
  }

  /** Expected failure (storage-error-forgets-restored-mode): the mode must be RESTORED. */
  @Test
  void keepsRestoredOptionAfterWriteError() throws IOException {
    Path unusedMarker = node.resolve("marker-1");
    Files.delete(unusedMarker);
    Files.createDirectory(unusedMarker);
    CopyDetector detector = new CopyDetector(node);
    detector.chooseStartMode(true, false);
    assertThatThrownBy(detector::renewMarkers).isInstanceOf(IOException.class);
    Files.delete(unusedMarker);

    assertThat(startNode(node)).isEqualTo(StartMode.NORMAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesRestoredOptionUntilConfirmed(boolean diskTrusted) throws IOException {
    CopyDetector detector = new CopyDetector(node);
    detector.chooseStartMode(true, diskTrusted);
    detector.renewMarkers();
    assertThat(startNode(node)).isEqualTo(StartMode.RESTORED);

    new CopyDetector(node).confirmStorage();
    assertThat(startNode(node)).isEqualTo(StartMode.NORMAL);
  }

  @Test
  void detectsRestoreThatSkipsFilesOfEqualContent() throws IOException {
    CopyDetector running = new CopyDetector(node);
    running.renewMarkers();
    copyFiles(backup, node, List.of("marker-state"));
    assertThatThrownBy(running::renewMarkers).hasMessageContaining("while the node was running");
    assertThat(startNode(node)).isEqualTo(StartMode.RESTORED);
  }

  private static StartMode startNode(Path nodeDirectory) throws IOException {
    CopyDetector detector = new CopyDetector(nodeDirectory);
    detector.renewMarkers();
    return detector.chooseStartMode(false, false);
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
