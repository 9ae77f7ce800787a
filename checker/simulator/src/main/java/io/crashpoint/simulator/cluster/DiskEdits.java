package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.application.WorkloadDriver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What other programs, or an operator, do to the disk of a node that is down. */
public final class DiskEdits {
  private static final String FOREIGN_FILE_NAME = ".DS_Store";

  private interface Edit {
    void editTree(List<Path> paths) throws IOException;
  }

  private DiskEdits() {}

  /** Returns whether {@code path} names a regular file of {@link #addForeignFiles}. */
  public static boolean isForeignFile(String path) {
    return ("/" + path).endsWith("/" + FOREIGN_FILE_NAME);
  }

  static DiskImage addForeignFiles(DiskImage image) {
    return editImage(
        image,
        paths -> {
          for (Path directory : paths.stream().filter(Files::isDirectory).toList()) {
            Files.createDirectory(directory.resolve("lost+found"));
            Files.createFile(directory.resolve(FOREIGN_FILE_NAME));
            syncDirectory(directory);
          }
        });
  }

  static DiskImage deleteRandomFile(DiskImage image, RandomStream random) {
    if (image.listFiles().stream()
        .map(FileSummary::path)
        .allMatch(WorkloadDriver::isWorkloadPath)) {
      return image;
    }
    return editImage(
            image,
            paths -> {
              Path file =
                  random.drawElement(paths.stream().filter(DiskEdits::isLibraryFile).toList());
              Files.delete(file);
              syncDirectory(Objects.requireNonNull(file.getParent()));
            })
        .markDamaged();
  }

  private static boolean isLibraryFile(Path path) {
    return Files.isRegularFile(path) && !WorkloadDriver.isWorkloadPath(path.getName(0).toString());
  }

  private static DiskImage editImage(DiskImage image, Edit edit) {
    SimulatedDisk disk = new SimulatedDisk(image, call -> null);
    try (Stream<Path> paths = Files.walk(disk.getRoot())) {
      edit.editTree(paths.sorted().toList());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE);
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
