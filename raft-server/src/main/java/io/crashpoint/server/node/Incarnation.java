package io.crashpoint.server.node;

import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Numbers a node's starts. The number is saved with the node's data and with its trace, so it
 * survives the loss of either, and a difference between the two reveals a replaced disk.
 */
record Incarnation(int number, Event.DiskOrigin diskOrigin) {
  private static final String FILE_NAME = "incarnation";

  /**
   * Counts a start in {@code nodeDirectory}.
   *
   * @param tracedNumber the last incarnation in the trace, or 0
   * @param restored whether the operator declared the directory an older copy
   */
  static Incarnation countStart(Path nodeDirectory, int tracedNumber, boolean restored)
      throws IOException {
    int storedNumber = readNumber(nodeDirectory.resolve(FILE_NAME));
    boolean formatted = Files.exists(nodeDirectory.resolve("hard-state"));
    Event.DiskOrigin origin = Event.DiskOrigin.RETAINED;
    if (restored || !formatted) {
      origin = Event.DiskOrigin.REPLACED;
    } else if (storedNumber < tracedNumber) {
      origin = Event.DiskOrigin.ROLLED_BACK;
    } else if (storedNumber > tracedNumber) {
      origin = Event.DiskOrigin.UNKNOWN;
    }
    // In a trace, incarnation 1 starts from a freshly formatted directory.
    int minimum = origin == Event.DiskOrigin.RETAINED ? 1 : 2;
    int number = Math.max(minimum, Math.max(storedNumber, tracedNumber) + 1);
    writeNumber(nodeDirectory.resolve(FILE_NAME), number);
    return new Incarnation(number, origin);
  }

  /** Returns the number in {@code file}, or 0 if it does not exist. */
  static int readNumber(Path file) throws IOException {
    if (!Files.exists(file)) {
      return 0;
    }
    String text = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    if (!text.matches("1 [0-9]{1,9}")) {
      throw new IOException(file + " is damaged, expected format version 1 and a number");
    }
    return Integer.parseInt(text.substring(2));
  }

  static void writeNumber(Path file, int number) throws IOException {
    AtomicFiles.replaceFile(file, "1 " + number + "\n");
  }
}
