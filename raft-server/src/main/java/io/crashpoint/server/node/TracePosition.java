package io.crashpoint.server.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;

/**
 * The last batch of events that a node began to record. It is saved with the node's data and then
 * with its trace, so a lower position in the data reveals a rollback, also by a volume snapshot.
 */
record TracePosition(int incarnation, long sequence) {
  static final TracePosition NONE = new TracePosition(0, 0);

  /** Stands for a line that a power loss has torn. */
  static final TracePosition DAMAGED = new TracePosition(-1, 0);

  /** The sequence of a file of format version 1, which holds only the incarnation. */
  static final long UNKNOWN_SEQUENCE = -1;

  /** Returns {@link #NONE} if {@code file} does not exist, and possibly {@link #DAMAGED}. */
  static TracePosition readFile(Path file) throws IOException {
    String line = StateFiles.loadLine(file);
    if (line == null) {
      return NONE;
    }
    if (!line.matches("1 [0-9]{1,9}|2 [0-9]{9} [0-9]{18}")) {
      return DAMAGED;
    }
    String[] fields = line.split(" ", -1);
    return new TracePosition(
        Integer.parseInt(fields[1]),
        fields.length == 2 ? UNKNOWN_SEQUENCE : Long.parseLong(fields[2]));
  }

  void writeFile(Path file) throws IOException {
    StateFiles.writeLine(file, String.format(Locale.ROOT, "2 %09d %018d", incarnation, sequence));
  }

  boolean isBefore(TracePosition other) {
    return incarnation == other.incarnation
        ? sequence != UNKNOWN_SEQUENCE && sequence < other.sequence
        : incarnation < other.incarnation;
  }
}
