package io.crashpoint.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStreamTest {
  private final TestDisk disk = new TestDisk();

  @Test
  void iteratesLazilyAsOnTheRealFileSystem(@TempDir Path realDirectory) throws IOException {
    for (Path directory : List.of(realDirectory, disk.disk.getRoot())) {
      Files.createFile(directory.resolve("f"));
      Iterator<Path> iterator;
      try (Stream<Path> entries = Files.list(directory)) {
        iterator = entries.iterator();
      }
      assertThat(iterator.hasNext()).isFalse();
      try (DirectoryStream<Path> entries =
          Files.newDirectoryStream(
              directory,
              entry -> {
                throw new IOException("filter");
              })) {
        assertThatThrownBy(entries.iterator()::hasNext)
            .isInstanceOf(DirectoryIteratorException.class);
      }
    }
  }

  @Test
  void holdsADescriptorUntilItIsClosed() throws IOException {
    Stream<Path> entries = Files.list(disk.disk.getRoot());
    assertThat(disk.disk.measureUsage().descriptorCount()).isOne();
    entries.close();
    assertThat(disk.disk.measureUsage().descriptorCount()).isZero();
  }
}
