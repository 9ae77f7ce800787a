package io.crashpoint.disk;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.PagePool;
import io.crashpoint.disk.device.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Prints the time of the disk's frequent operations. */
final class DiskBenchmark {
  private static final int SNAPSHOT_SIZE = 20_000_000;
  private static final int CHUNK_SIZE = 64 * 1024;
  private static final int NODE_COUNT = 5;
  private static final int ROUND_COUNT = 15;
  private static final int APPEND_COUNT = 50_000;
  private static final ToLongFunction<String> ROLE_OF_PATH = path -> path.charAt(0);

  private final ByteBuffer chunk = ByteBuffer.allocate(CHUNK_SIZE);

  /** Consumes results, so that the compiler cannot remove the work. */
  private long checksum;

  private interface Task {
    void runOnce() throws IOException;
  }

  public static void main(String[] arguments) throws IOException {
    DiskBenchmark benchmark = new DiskBenchmark();
    benchmark.measureSnapshots();
    benchmark.measureLog();
    benchmark.measureCrashPoints();
    System.out.println("checksum " + benchmark.checksum);
  }

  private static void measureTask(String name, int repeatCount, int operationCount, Task task)
      throws IOException {
    double[] micros = new double[ROUND_COUNT];
    for (int round = -ROUND_COUNT; round < ROUND_COUNT; round++) {
      long start = System.nanoTime();
      for (int index = 0; index < repeatCount; index++) {
        task.runOnce();
      }
      micros[Math.max(0, round)] = (System.nanoTime() - start) / 1e3 / repeatCount / operationCount;
    }
    Arrays.sort(micros);
    System.out.printf(
        Locale.ROOT,
        "%-50s median %10.3f us, range %.3f to %.3f%n",
        name,
        micros[ROUND_COUNT / 2],
        micros[0],
        micros[ROUND_COUNT - 1]);
  }

  private void writeSnapshot(SimulatedDisk disk, String name) throws IOException {
    try (FileChannel channel = FileChannel.open(disk.getRoot().resolve(name), CREATE, WRITE)) {
      for (int size = 0; size < SNAPSHOT_SIZE; size += CHUNK_SIZE) {
        channel.write(chunk.clear());
      }
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Five nodes each replace their snapshot six times, as in a full-size run. */
  private List<SimulatedDisk> replaceSnapshots(PagePool pool) throws IOException {
    pool.releaseAll();
    List<SimulatedDisk> disks =
        Stream.generate(() -> new SimulatedDisk(DiskImage.EMPTY, CallInterceptor.NONE, pool))
            .limit(NODE_COUNT)
            .toList();
    for (int index = 0; index < 6 * NODE_COUNT; index++) {
      SimulatedDisk disk = disks.get(index % NODE_COUNT);
      Path root = disk.getRoot();
      writeSnapshot(disk, "tmp");
      syncPath(root.resolve("tmp"));
      Files.move(root.resolve("tmp"), root.resolve("snapshot"), StandardCopyOption.ATOMIC_MOVE);
      syncPath(root);
    }
    return disks;
  }

  private void measureSnapshots() throws IOException {
    measureCopy();
    measureWrites("no pool", new PagePool(0));
    measureWrites("pool released after the run", new PagePool(256 << 20));

    List<SimulatedDisk> disks = replaceSnapshots(new PagePool(0));
    measureTask(
        "read 20 MB",
        2,
        NODE_COUNT,
        () -> {
          for (SimulatedDisk disk : disks) {
            try (FileChannel channel = FileChannel.open(disk.getRoot().resolve("snapshot"))) {
              while (channel.read(chunk.clear()) > 0) {
                checksum += chunk.get(0);
              }
            }
          }
        });
  }

  private void measureCopy() throws IOException {
    byte[][] targets = new byte[NODE_COUNT][SNAPSHOT_SIZE + CHUNK_SIZE];
    measureTask(
        "floor: copy 20 MB into existing arrays",
        2,
        NODE_COUNT,
        () -> {
          for (byte[] target : targets) {
            for (int size = 0; size < SNAPSHOT_SIZE; size += CHUNK_SIZE) {
              System.arraycopy(chunk.array(), 0, target, size, CHUNK_SIZE);
            }
          }
        });
  }

  private void measureWrites(String name, PagePool pool) throws IOException {
    measureTask("write 20 MB, " + name, 1, 6 * NODE_COUNT, () -> replaceSnapshots(pool));
  }

  private void writeLog(long preallocatedSize) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(DiskImage.EMPTY, CallInterceptor.NONE);
    try (FileChannel channel = FileChannel.open(disk.getRoot().resolve("log"), CREATE, WRITE)) {
      channel.write(chunk.clear().limit(1), preallocatedSize);
      for (int index = 0; index < APPEND_COUNT; index++) {
        channel.write(chunk.clear().limit(50));
        channel.force(false);
      }
    }
  }

  private void measureLog() throws IOException {
    measureTask("append 50 bytes and sync", 4, APPEND_COUNT, () -> writeLog(0));
    measureTask("the same in a preallocated file", 4, APPEND_COUNT, () -> writeLog(1 << 24));
  }

  private void measureCrashPoints() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(DiskImage.EMPTY, CallInterceptor.NONE);
    writeSnapshot(disk, "snapshot");
    syncPath(disk.getRoot().resolve("snapshot"));
    for (int index = 0; index < 30; index++) {
      syncPath(Files.write(disk.getRoot().resolve("log" + index), new byte[20_000]));
    }
    syncPath(disk.getRoot());
    writeSnapshot(disk, "tmp");
    try (FileChannel log = FileChannel.open(disk.getRoot().resolve("log0"), APPEND)) {
      measureTask(
          "sync, append and capture; 32 files",
          10_000,
          1,
          () -> {
            log.force(false);
            log.write(chunk.clear().limit(50));
            checksum += disk.captureState() == null ? 0 : 1;
          });
    }
    measureTask("unsynced shape", 10_000, 1, () -> checksum += disk.getUnsyncedShape(ROLE_OF_PATH));
    DiskState state = disk.captureState();
    List<Loss> losses = state.listLosses(DiskModel.LINUX);
    measureTask("list losses", 1000, 1, () -> checksum += state.listLosses(DiskModel.LINUX).size());
    measureTask(
        "create and fingerprint an image; 20 MB unsynced",
        100,
        losses.size(),
        () ->
            losses.forEach(
                loss -> checksum += state.createImage(DiskModel.LINUX, loss).getFingerprint()));
    DiskImage image = state.createImage(DiskModel.LINUX, Loss.NONE);
    measureTask(
        "start a disk from an image",
        1000,
        1,
        () -> checksum += new SimulatedDisk(image, CallInterceptor.NONE).getVersion());
  }
}
