package io.crashpoint.server.node;

import io.crashpoint.launcher.AtomicFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Files of one short line that change while the node runs. They are overwritten within one sector,
 * because a temporary file that vanishes would fail a concurrent backup.
 */
final class StateFiles {
  private StateFiles() {}

  /**
   * Returns the line in {@code file}, or null if it does not exist. A killed process may have left
   * the file or its directory unsynced, so both are synced before the caller relies on them.
   */
  static @Nullable String loadLine(Path file) throws IOException {
    String line = readLine(file);
    if (line != null) {
      AtomicFiles.syncPath(file);
      AtomicFiles.syncPath(file.resolveSibling("."));
    }
    return line;
  }

  /** Returns the line in {@code file}, or null if it does not exist. */
  static @Nullable String readLine(Path file) throws IOException {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    } catch (NoSuchFileException exception) {
      return null;
    }
  }

  /** Durably writes the ASCII {@code line}. A power loss may tear it on a poor drive. */
  static void writeLine(Path file, String line) throws IOException {
    String content = line + "\n";
    if (Files.exists(file) && Files.size(file) == content.length()) {
      Files.writeString(file, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    } else {
      AtomicFiles.replaceFile(file, content);
    }
  }
}
