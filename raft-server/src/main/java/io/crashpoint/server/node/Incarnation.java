package io.crashpoint.server.node;

import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Numbers a node's starts. The number is saved with the node's data and with its trace, so it
 * survives the loss of either, and a difference between the two reveals a replaced disk.
 */
record Incarnation(int number, Event.DiskOrigin diskOrigin) {
  static Path getPositionFile(Path nodeDirectory) {
    return nodeDirectory.resolve("incarnation");
  }

  /**
   * Counts a start in {@code nodeDirectory}.
   *
   * @param traced the position that is saved with the trace
   * @param assumedOrigin the origin, unless the positions show another
   */
  static Incarnation countStart(
      Path nodeDirectory, TracePosition traced, Event.DiskOrigin assumedOrigin) throws IOException {
    TracePosition stored = TracePosition.readFile(getPositionFile(nodeDirectory));
    boolean formatted = Files.exists(nodeDirectory.resolve("hard-state"));
    Event.DiskOrigin origin = assumedOrigin;
    if (assumedOrigin == Event.DiskOrigin.REPLACED || !formatted) {
      origin = Event.DiskOrigin.REPLACED;
    } else if (stored.isBefore(traced)) {
      origin = Event.DiskOrigin.ROLLED_BACK;
    } else if (stored.incarnation() > traced.incarnation()
        || stored.sequence() == TracePosition.UNKNOWN_SEQUENCE) {
      origin = Event.DiskOrigin.UNKNOWN;
    }
    // In a trace, incarnation 1 starts from a freshly formatted directory.
    int minimum = origin == Event.DiskOrigin.RETAINED ? 1 : 2;
    int number = Math.max(minimum, Math.max(stored.incarnation(), traced.incarnation()) + 1);
    new TracePosition(number, 0).writeFile(getPositionFile(nodeDirectory));
    return new Incarnation(number, origin);
  }
}
