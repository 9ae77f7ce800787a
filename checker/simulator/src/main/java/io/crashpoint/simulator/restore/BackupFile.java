package io.crashpoint.simulator.restore;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.scenario.step.RandomStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The backup file on the operator's disk, at one instant. */
record BackupFile(DiskImage disk) {
  static final String NAME = "backup";
  static final BackupFile ABSENT = new BackupFile(DiskImage.EMPTY);

  private static final int SECTOR_BYTES = 512;

  boolean isPresent() {
    return Files.exists(openPath());
  }

  /** Returns the file on a private copy of the disk. */
  Path openPath() {
    return new SimulatedDisk(disk, call -> null).getRoot().resolve(NAME);
  }

  boolean hasSameContent(BackupFile other) {
    try {
      return isPresent() && other.isPresent() && Files.mismatch(openPath(), other.openPath()) < 0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a private copy that is truncated, or has an inverted bit or a zeroed sector. */
  Path openDamagedPath(RandomStream random) {
    Path path = openPath();
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long offset = drawOffset(random, file.size());
      switch (random.nextInt(8)) {
        case 0 -> {
          long start = offset - offset % SECTOR_BYTES;
          file.write(ByteBuffer.allocate((int) Math.min(SECTOR_BYTES, file.size() - start)), start);
        }
        case 1, 2, 3 -> {
          ByteBuffer buffer = ByteBuffer.allocate(1);
          file.read(buffer, offset);
          file.write(
              buffer.put(0, (byte) (buffer.get(0) ^ 1 << random.nextInt(Byte.SIZE))).clear(),
              offset);
        }
        default -> file.truncate(offset);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return path;
  }

  /**
   * Returns an offset below {@code size}, often near an end, where formats keep their structure.
   */
  static long drawOffset(RandomStream random, long size) {
    long limit = Math.max(1, size);
    long distance = random.nextLong(Math.min(limit, 1L << random.drawBetween(3, 9)));
    return switch (random.nextInt(4)) {
      case 0 -> random.nextLong(limit);
      case 1 -> distance;
      default -> limit - 1 - distance;
    };
  }
}
