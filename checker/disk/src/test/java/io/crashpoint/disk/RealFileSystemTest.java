package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.ShrinkingMode;

/** The simulated disk gives the same results and exceptions as the real file system. */
class RealFileSystemTest {
  private static final int STEP_COUNT = 200;

  @Property(tries = 100, seed = "1", shrinking = ShrinkingMode.OFF)
  void callsGiveTheSameResults(@ForAll long seed) throws IOException {
    Path realRoot = Files.createTempDirectory("crashpoint-disk");
    TestDisk disk = new TestDisk();
    try (RandomProgram real = new RandomProgram(realRoot, seed);
        RandomProgram simulated = new RandomProgram(disk.disk.getRoot(), seed)) {
      for (int step = 0; step < STEP_COUNT; step++) {
        assertThat(simulated.runStep()).as("step %d", step).isEqualTo(real.runStep());
      }
      Map<String, String> expected = TestDisk.readFiles(realRoot);
      assertThat(TestDisk.readFiles(disk.disk.getRoot())).isEqualTo(expected);
      for (DiskModel model : DiskModel.values()) {
        assertThat(TestDisk.readFiles(disk.createImage(model, Loss.NONE))).isEqualTo(expected);
      }
    } finally {
      try (Stream<Path> paths = Files.walk(realRoot)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  @Provide
  Arbitrary<String> createPathTexts() {
    return Arbitraries.of("/", "/", "a", "b", ".", "..")
        .list()
        .ofMaxSize(7)
        .map(parts -> String.join("", parts));
  }

  @Property(tries = 5000, seed = "1")
  void pathsGiveTheSameResults(
      @ForAll("createPathTexts") String first, @ForAll("createPathTexts") String second) {
    FileSystem simulated = new TestDisk().disk.getRoot().getFileSystem();

    assertThat(describePaths(simulated, first, second))
        .isEqualTo(describePaths(FileSystems.getDefault(), first, second));
  }

  private static List<String> describePaths(FileSystem fileSystem, String first, String second) {
    Path path = fileSystem.getPath(first);
    Path other = fileSystem.getPath(second);
    List<Supplier<Object>> calls =
        List.of(
            () -> fileSystem.getPath(first, second),
            path::getParent,
            path::getFileName,
            path::getRoot,
            path::getNameCount,
            path::normalize,
            () -> path.getName(0),
            () -> path.subpath(1, 3),
            () -> path.resolve(other),
            () -> path.resolveSibling(other),
            () -> path.relativize(other),
            () -> path.startsWith(other),
            () -> path.endsWith(other),
            () -> path.equals(other),
            () -> Integer.signum(path.compareTo(other)));
    List<String> results = new ArrayList<>();
    for (Supplier<Object> call : calls) {
      try {
        results.add(String.valueOf(call.get()));
      } catch (IllegalArgumentException e) {
        results.add("rejected");
      }
    }
    return results;
  }
}
