package io.crashpoint.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on whole directory trees. */
final class TestFiles {
  private TestFiles() {}

  /** Returns {@code directory} and everything below it, parents first. */
  static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }

  static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  static void deleteTree(Path directory) throws IOException {
    List<Path> paths = listTree(directory);
    for (int index = paths.size() - 1; index >= 0; index--) {
      Files.delete(paths.get(index));
    }
  }

  static void replaceTree(Path source, Path target) throws IOException {
    deleteTree(target);
    copyTree(source, target);
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[offset] ^= 1;
    Files.write(file, content);
  }
}
