package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.ReadSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** What every crash image must satisfy, checked against plain arrays kept beside the disk. */
class DurabilityTest {
  private static final List<DiskModel> POWER_LOSS_MODELS =
      List.of(DiskModel.LINUX, DiskModel.PORTABLE, DiskModel.TORN);

  /** The versions of one file since its last sync, the synced one first. */
  private static final class FileHistory {
    final List<String> versions = new ArrayList<>(List.of("s".repeat(700)));
    final BitSet changedOffsets = new BitSet();

    void applyRandomStep(TestDisk disk, String name, Random random) throws IOException {
      StringBuilder text = new StringBuilder(versions.get(versions.size() - 1));
      int offset = random.nextBoolean() ? text.length() : random.nextInt(text.length() + 600);
      switch (random.nextInt(8)) {
        case 0 -> {
          disk.runScript((random.nextBoolean() ? "fsync " : "fdatasync ") + name);
          versions.clear();
          changedOffsets.clear();
        }
        case 1 -> {
          int size = random.nextInt(text.length() + 1);
          disk.runScript("truncate " + name + " " + size);
          changedOffsets.set(size, text.length());
          text.setLength(size);
        }
        default -> {
          String data =
              Character.toString('A' + random.nextInt(26)).repeat(1 + random.nextInt(900));
          disk.runScript("write " + name + " " + offset + " " + data);
          changedOffsets.set(offset, offset + data.length());
          text.setLength(Math.max(text.length(), offset));
          text.replace(offset, offset + data.length(), data);
        }
      }
      versions.add(text.toString());
    }

    void checkRecovered(String recovered, DiskModel model) {
      List<Integer> sizes = versions.stream().map(String::length).toList();
      assertThat(recovered.length()).isBetween(Collections.min(sizes), Collections.max(sizes));
      String synced = versions.get(0);
      assertThat(IntStream.range(0, synced.length()).filter(offset -> !changedOffsets.get(offset)))
          .as("synced bytes")
          .allMatch(offset -> recovered.charAt(offset) == synced.charAt(offset));
      if (model != DiskModel.TORN && sizes.equals(sizes.stream().sorted().toList())) {
        for (int start = 0; start < recovered.length(); start += 512) {
          String sector = recovered.substring(start, Math.min(start + 512, recovered.length()));
          int offset = start;
          assertThat(versions)
              .as("a version that holds the sector at %d", start)
              .anyMatch(
                  version -> (version + "\0".repeat(offset + 512)).startsWith(sector, offset));
        }
      }
    }
  }

  @Property(tries = 120, seed = "1", shrinking = ShrinkingMode.OFF)
  void syncedBytesSurviveAndSectorsAreAtomic(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    TestDisk disk = TestDisk.createDurable("append f0 s*700; append f1 s*700");
    List<FileHistory> histories = List.of(new FileHistory(), new FileHistory());
    for (int step = random.nextInt(20); step >= 0; step--) {
      int index = random.nextInt(2);
      histories.get(index).applyRandomStep(disk, "f" + index, random);
      if (random.nextInt(6) == 0) {
        disk.runScript("mkdir d" + step);
      } else if (random.nextInt(10) == 0) {
        disk = new TestDisk(disk.createImage(DiskModel.PROCESS, Loss.NONE));
      }
    }
    for (DiskModel model : POWER_LOSS_MODELS) {
      for (Loss loss : listLosses(disk, model, random)) {
        Map<String, String> files = TestDisk.readFiles(disk.createImage(model, loss));
        histories.get(0).checkRecovered(files.get("f0"), model);
        histories.get(1).checkRecovered(files.get("f1"), model);
      }
    }
  }

  private static List<Loss> listLosses(TestDisk disk, DiskModel model, Random random) {
    List<Loss> losses = new ArrayList<>(disk.disk.captureState().listLosses(model));
    for (int index = 0; index < 10; index++) {
      losses.add(Loss.createRandom(random.nextInt()));
      LossKind kind = LossKind.values()[random.nextInt(LossKind.values().length)];
      losses.add(new Loss(kind, random.nextInt()));
    }
    return losses;
  }

  @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
  void renamesNeverLoseADurableFile(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    TestDisk disk = TestDisk.createDurable("mkdir a; mkdir b; append a/x 1; append y 2");
    for (int step = 0; step < 14; step++) {
      List<Path> paths;
      try (Stream<Path> stream = Files.walk(disk.disk.getRoot())) {
        paths = stream.toList();
      }
      List<Path> directories = paths.stream().filter(Files::isDirectory).toList();
      Path directory = directories.get(random.nextInt(directories.size()));
      Path source = paths.get(1 + random.nextInt(paths.size() - 1));
      Path target = directory.resolve("n" + random.nextInt(3));
      int choice = random.nextInt(7);
      if (choice == 0) {
        disk.runScript("fsync " + directory);
      } else if (choice == 1
          && Files.isDirectory(source)
          && paths.stream().noneMatch(path -> source.equals(path.getParent()))) {
        Files.delete(source);
      } else if (choice == 2 && !Files.exists(target)) {
        Files.createDirectory(target);
      } else if (!Files.exists(target) && !target.startsWith(source)) {
        Files.move(source, target);
      }
    }
    for (DiskModel model : POWER_LOSS_MODELS) {
      for (Loss loss : listLosses(disk, model, random)) {
        Collection<String> contents = TestDisk.readFiles(disk.createImage(model, loss)).values();
        assertThat(contents).as("%s under %s", loss, model).containsOnly("1", "2");
        assertThat(model == DiskModel.PORTABLE || contents.size() == 2).isTrue();
      }
    }
  }

  private static List<String> runProgram(TestDisk disk, long seed, int stepCount)
      throws IOException {
    try (RandomProgram program = new RandomProgram(disk.disk.getRoot(), seed)) {
      return Stream.generate(program::runStep).limit(stepCount).toList();
    }
  }

  @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
  void syncingEveryPathLeavesNothingToLose(@ForAll long seed) throws IOException {
    TestDisk disk = new TestDisk();
    runProgram(disk, seed, 100);
    try (Stream<Path> paths = Files.walk(disk.disk.getRoot())) {
      for (Path path : paths.toList()) {
        disk.runScript("fsync " + path);
      }
    }
    Map<String, String> expected = TestDisk.readFiles(disk.disk.getRoot());
    for (DiskModel model : POWER_LOSS_MODELS) {
      for (Loss loss : listLosses(disk, model, new Random(seed))) {
        assertThat(TestDisk.readFiles(disk.createImage(model, loss))).isEqualTo(expected);
      }
    }
  }

  /** Returns images of one lineage: several incarnations with I/O faults, under every model. */
  private static List<DiskImage> createImages(long seed) throws IOException {
    Random random = new Random(seed);
    List<DiskImage> images = new ArrayList<>(List.of(DiskImage.EMPTY));
    for (int incarnation = 0; incarnation < 3; incarnation++) {
      TestDisk disk = new TestDisk(images.get(random.nextInt(images.size())));
      disk.interceptor =
          call ->
              call.kind().isMutation() && random.nextInt(12) == 0
                  ? IoFault.values()[random.nextInt(3)]
                  : null;
      runProgram(disk, random.nextLong(), 50);
      for (DiskModel model : DiskModel.values()) {
        for (Loss loss : listLosses(disk, model, random)) {
          if (random.nextInt(6) == 0) {
            images.add(disk.createImage(model, loss));
            assertThat(disk.disk.captureState().describeLoss(model, loss)).doesNotContain("");
          }
        }
      }
    }
    return images;
  }

  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void equalFingerprintsImplyEqualContentsNowAndAfterAPowerLoss(@ForAll long seed)
      throws IOException {
    List<DiskImage> images = createImages(seed);
    Map<Long, List<Object>> contentsByFingerprint = new HashMap<>();
    for (DiskImage image : images) {
      DiskImage afterLoss = new TestDisk(image).createImage(DiskModel.PORTABLE, Loss.ALL);
      List<Object> contents = List.of(TestDisk.readFiles(image), TestDisk.readFiles(afterLoss));
      assertThat(contentsByFingerprint.computeIfAbsent(image.getFingerprint(), key -> contents))
          .isEqualTo(contents);
    }
    assertThat(contentsByFingerprint).hasSizeLessThan(images.size());
    assertThat(createImages(seed).stream().map(DiskImage::getFingerprint))
        .isEqualTo(images.stream().map(DiskImage::getFingerprint).toList());
  }

  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void imagesThatMatchAReadSetGiveTheSameResults(@ForAll long seed) throws IOException {
    List<DiskImage> images = createImages(seed);
    Random random = new Random(seed);
    for (int index = 0; index < 10; index++) {
      DiskImage origin = images.get(random.nextInt(images.size()));
      long programSeed = random.nextLong();
      int stepCount = 1 + random.nextInt(25);
      TestDisk recovery = new TestDisk(origin);
      List<String> expected = runProgram(recovery, programSeed, stepCount);
      ReadSet readSet = recovery.disk.getReadSet();

      assertThat(origin.matches(readSet)).isTrue();
      for (DiskImage image : images) {
        if (image.matches(readSet)) {
          TestDisk other = new TestDisk(image);
          assertThat(runProgram(other, programSeed, stepCount)).isEqualTo(expected);
          // Without a fault, no result depends on needsSpace.
          assertThat(describeCalls(other)).isEqualTo(describeCalls(recovery));
        }
      }
    }
  }

  private static List<StorageCall> describeCalls(TestDisk disk) {
    return disk.calls.stream()
        .map(
            call ->
                new StorageCall(
                    call.kind(), call.path(), call.targetPath(), call.offset(), call.length()))
        .toList();
  }
}
