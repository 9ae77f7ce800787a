package com.example.variants;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations that the states share. */
final class DurableFiles {
  private DurableFiles() {}

  static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling("replacement.tmp");
    Files.deleteIfExists(temporary);
    Files.write(temporary, content);
    syncPath(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    syncPath(file.getParent());
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
