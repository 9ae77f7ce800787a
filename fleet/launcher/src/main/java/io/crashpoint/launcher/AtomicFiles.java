package io.crashpoint.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** Writes small files that no reader and no crash sees in part. */
public final class AtomicFiles {
  private AtomicFiles() {}

  /** Durably replaces {@code file} with one that only its owner can read. */
  public static void replaceFile(Path file, String content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    // createTempFile sets the permissions rw-------.
    Path temporaryFile = Files.createTempFile(directory, file.getFileName() + ".", ".tmp");
    Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
