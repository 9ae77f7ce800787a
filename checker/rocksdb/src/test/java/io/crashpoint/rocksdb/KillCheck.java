package io.crashpoint.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares what a kill at each sync of the real engine leaves with the crash points of the emulated
 * operation. It needs {@code record-syncs.c}, so {@code .ci/rocksdb} runs it.
 */
class KillCheck {
  private record Operation(String description, List<Path> images) {}

  /** Takes the copies that {@code record-syncs.c} makes. */
  private static final class RealObserver implements KillObserver {
    final List<Operation> operations = new ArrayList<>();
    private final Set<Path> knownImages = new HashSet<>();
    private Path imagesDirectory;

    @Override
    public void watchDirectory(Path directory) throws IOException {
      imagesDirectory = Files.createDirectories(Path.of(directory + ".kills"));
    }

    @Override
    public void finishOperation(String description) throws IOException {
      try (Stream<Path> images = Files.list(imagesDirectory)) {
        operations.add(
            new Operation(description, images.sorted().filter(knownImages::add).toList()));
      }
    }
  }

  /** Takes an image before each storage call, and at the end of each operation. */
  private static final class EmulatedObserver implements KillObserver {
    final List<Operation> operations = new ArrayList<>();
    final SimulatedDisk disk =
        new SimulatedDisk(
            DiskImage.EMPTY,
            call -> {
              addImage();
              return null;
            });
    private final List<Path> images = new ArrayList<>();
    private Path directory;
    private long diskVersion = -1;

    private void addImage() {
      if (directory != null && (images.isEmpty() || disk.getVersion() != diskVersion)) {
        diskVersion = disk.getVersion();
        DiskImage image = disk.captureState().createImage(DiskModel.PROCESS, Loss.NONE);
        images.add(new SimulatedDisk(image, call -> null).getRoot().resolve(directory.toString()));
      }
    }

    @Override
    public void watchDirectory(Path openedDirectory) {
      directory = openedDirectory;
    }

    @Override
    public void finishOperation(String description) {
      addImage();
      operations.add(new Operation(description, List.copyOf(images)));
      images.clear();
    }
  }

  @TempDir Path directory;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("crashpoint.seed", 2002);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("crashpoint.seedCount", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void aKillAtEachSyncLeavesAnEmulatedState(long seed) throws Throwable {
    RealObserver real = new RealObserver();
    Engine.REAL.runProgram(directory, "RandomProgram", "runObservedOperations", seed, real);
    EmulatedObserver emulated = new EmulatedObserver();
    runEmulated(emulated.disk.getRoot(), "runObservedOperations", seed, emulated);

    assertThat(real.operations.get(0).images()).as("the recorded syncs of the open").isNotEmpty();
    for (int index = 0; index < real.operations.size(); index++) {
      Operation expected = real.operations.get(index);
      Operation actual = emulated.operations.get(index);
      assertThat(actual.description()).as("seed %s", seed).isEqualTo(expected.description());
      Set<String> realStates = new TreeSet<>();
      for (Path image : expected.images()) {
        realStates.addAll(
            Engine.REAL.runProgram(directory, "RandomProgram", "recoverImage", seed, image));
      }
      Set<String> emulatedStates = new TreeSet<>();
      for (Path image : actual.images()) {
        emulatedStates.addAll(runEmulated(image.getRoot(), "recoverImage", seed, image));
      }
      assertThat(realStates)
          .as("seed %s, a kill in %s", seed, expected.description())
          .isSubsetOf(emulatedStates);
    }
  }

  private static List<String> runEmulated(Path root, String method, Object... arguments)
      throws Throwable {
    Engine.HOST.set(
        new TestHost() {
          @Override
          public Path resolvePath(String name) {
            return root.resolve(name);
          }
        });
    try {
      return Engine.EMULATED.runProgram(root, "RandomProgram", method, arguments);
    } finally {
      Engine.HOST.remove();
    }
  }
}
