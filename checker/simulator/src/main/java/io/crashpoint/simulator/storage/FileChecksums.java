package io.crashpoint.simulator.storage;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.FileSummary;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Unlike a disk's fingerprint, these checksums are equal after a rewrite of the same bytes. */
public final class FileChecksums {
  private FileChecksums() {}

  /** Returns each file's path, size and checksum. Makes no storage call on {@code disk}. */
  public static List<String> listChecksums(SimulatedDisk disk) {
    DiskImage image = disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE);
    Path root = new SimulatedDisk(image, call -> null).getRoot();
    return image.listFiles().stream().map(file -> describeFile(root, file)).toList();
  }

  private static String describeFile(Path root, FileSummary file) {
    CRC32C checksum = new CRC32C();
    try {
      Files.copy(
          root.resolve(file.path()),
          new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return file.path() + " " + file.size() + " " + checksum.getValue();
  }
}
