package io.crashpoint.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.raft.BackupSummary;
import io.crashpoint.raft.DirectorySummary;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.admin.Backups;
import io.crashpoint.raft.admin.NodeDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crashes the library's offline operations before each storage call, on a simulated disk. */
class BackupCrashTest {
  /** It has a snapshot, later entries and no cluster id. */
  private static final Path SOURCE = Path.of("../raft/src/test/resources/storage-version-1/node-0");

  private static final UUID CLUSTER_ID = new UUID(1, 2);
  private static final NodeSet VOTERS = NodeSet.of(0, 3, 4);
  private static final List<DiskModel> MODELS =
      List.of(DiskModel.PROCESS, DiskModel.PORTABLE, DiskModel.TORN);

  private interface DiskAction {
    void run(Path root) throws IOException;
  }

  @TempDir Path directory;
  private Path backupFile;
  private BackupSummary summary;

  @BeforeEach
  void createBackup() throws IOException {
    backupFile = directory.resolve("backup");
    Backups.exportDirectories(List.of(SOURCE), backupFile);
    summary = Backups.verifyBackup(backupFile);
  }

  @Test
  void exportLeavesWholeFileOrNone() throws IOException {
    DiskAction verification =
        root -> assertThat(Backups.verifyBackup(root.resolve("backup"))).isEqualTo(summary);

    sweepCrashes(
        DiskImage.EMPTY,
        root -> Backups.exportDirectories(List.of(SOURCE), root.resolve("backup")),
        root -> Files.exists(root.resolve("backup")),
        verification);
  }

  @Test
  void restoreLeavesWholeHistoryOrNoNode() throws IOException {
    DiskAction verification =
        root -> {
          Path node = root.resolve("node");
          assertThat(Backups.exportDirectories(List.of(node), root.resolve("exported")))
              .isEqualTo(
                  new DirectorySummary(
                      node,
                      CLUSTER_ID,
                      summary.lastIndex(),
                      summary.lastTerm(),
                      summary.lastIndex(),
                      summary.lastTerm(),
                      0));
        };

    sweepCrashes(
        DiskImage.EMPTY,
        root -> Backups.restoreBackup(backupFile, CLUSTER_ID, 0, root.resolve("node"), VOTERS),
        BackupCrashTest::isFormatted,
        verification);
  }

  @Test
  void editsOfHardStateKeepTheNode() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(DiskImage.EMPTY, CallInterceptor.NONE);
    RaftNode.formatStorage(0, disk.getRoot().resolve("node"), VOTERS);

    sweepCrashes(
        disk.captureState().createImage(DiskModel.LINUX, Loss.NONE),
        root -> {
          NodeDirectories.assignClusterId(root.resolve("node"), CLUSTER_ID);
          NodeDirectories.markLost(root.resolve("node"));
        },
        root -> CLUSTER_ID.equals(NodeDirectories.findClusterId(root.resolve("node"))),
        root ->
            assertThat(Backups.inspectDirectory(root.resolve("node")).clusterId())
                .isEqualTo(CLUSTER_ID));
  }

  private interface DiskCondition {
    boolean test(Path root) throws IOException;
  }

  private static boolean isFormatted(Path root) throws IOException {
    return NodeDirectories.findClusterId(root.resolve("node")) != null;
  }

  /**
   * After each crash of {@code operation}, a result that is {@code visible} must pass {@code
   * verification}. So must the result of a repetition, after a power loss.
   */
  private static void sweepCrashes(
      DiskImage initialImage, DiskAction operation, DiskCondition visible, DiskAction verification)
      throws IOException {
    List<DiskState> states = recordStates(initialImage, operation);
    int invisibleCount = 0;
    for (DiskImage image : listImages(states)) {
      if (visible.test(mountImage(image))) {
        verification.run(mountImage(image));
      } else {
        invisibleCount++;
      }
      List<DiskState> repetition = recordStates(image, operation);
      for (DiskImage finalImage :
          listImages(repetition.subList(repetition.size() - 1, repetition.size()))) {
        verification.run(mountImage(finalImage));
      }
    }
    assertThat(invisibleCount).as("crashes that precede the result").isGreaterThan(1);
  }

  /** Returns the disk before each storage call, and at the end. */
  private static List<DiskState> recordStates(DiskImage image, DiskAction operation)
      throws IOException {
    List<DiskState> states = new ArrayList<>();
    SimulatedDisk[] disk = new SimulatedDisk[1];
    disk[0] =
        new SimulatedDisk(
            image,
            call -> {
              states.add(disk[0].captureState());
              return null;
            });
    operation.run(disk[0].getRoot());
    states.add(disk[0].captureState());
    return states;
  }

  private static Iterable<DiskImage> listImages(List<DiskState> states) {
    Map<Long, DiskImage> images = new TreeMap<>();
    for (DiskState state : states) {
      for (DiskModel model : MODELS) {
        for (Loss loss : state.listLosses(model)) {
          DiskImage image = state.createImage(model, loss);
          images.put(image.getFingerprint(), image);
        }
      }
    }
    return images.values();
  }

  private static Path mountImage(DiskImage image) {
    return new SimulatedDisk(image, CallInterceptor.NONE).getRoot();
  }
}
