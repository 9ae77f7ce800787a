package io.crashpoint.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Writes files that no reader and no crash sees in part. */
public final class AtomicFiles {
  private AtomicFiles() {}

  /** Durably replaces {@code file} with one that only its owner can read. */
  public static void replaceFile(Path file, String content) throws IOException {
    replaceFile(file, draft -> Files.writeString(draft, content));
  }

  /** Fills the empty file {@code draft}. */
  public interface Writer<E extends Exception> {
    void writeDraft(Path draft) throws IOException, E;
  }

  /**
   * Like {@link #replaceFile(Path, String)}; leaves {@code file} unchanged if {@code writer} fails.
   */
  public static <E extends Exception> void replaceFile(Path file, Writer<E> writer)
      throws IOException, E {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    // createTempFile sets the permissions rw-------.
    Path draft = Files.createTempFile(directory, file.getFileName() + ".", ".tmp");
    try {
      writer.writeDraft(draft);
      syncPath(draft);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    syncPath(directory);
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
