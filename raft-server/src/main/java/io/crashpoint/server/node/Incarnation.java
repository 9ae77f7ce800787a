package io.crashpoint.server.node;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * Numbers a node's starts. The number is saved with the node's data and with its trace, so a
 * difference between the two reveals a replaced disk. The newer of the two may then be an old copy
 * too, so the count continues from the clock.
 */
record Incarnation(int number, Event.DiskOrigin diskOrigin) {
  private static final Instant CLOCK_EPOCH = Instant.parse("2020-01-01T00:00:00Z");

  /** Leaves room for further starts in the nine digits of a {@link TracePosition}. */
  private static final int MAX_CLOCK_INCARNATION = 990_000_000;

  static Path getPositionFile(Path nodeDirectory) {
    return nodeDirectory.resolve("incarnation");
  }

  /** Returns whether {@code nodeDirectory} holds storage that was saved with {@code position}. */
  static boolean isStorageAt(Path nodeDirectory, TracePosition position) throws IOException {
    return isFormatted(nodeDirectory)
        && position.incarnation() > 0
        && position.sequence() != TracePosition.UNKNOWN_SEQUENCE
        && position.equals(TracePosition.readFile(getPositionFile(nodeDirectory)));
  }

  private static boolean isFormatted(Path nodeDirectory) {
    return Files.exists(nodeDirectory.resolve("hard-state"));
  }

  /**
   * Counts a start in {@code nodeDirectory}.
   *
   * @param traced the position that is saved with the trace
   * @param assumedOrigin the origin, unless the positions show another
   * @param now the wall-clock time
   */
  static Incarnation countStart(
      Path nodeDirectory, TracePosition traced, Event.DiskOrigin assumedOrigin, Instant now)
      throws IOException {
    TracePosition stored = TracePosition.readFile(getPositionFile(nodeDirectory));
    Event.DiskOrigin origin = assumedOrigin;
    if (!isFormatted(nodeDirectory)) {
      origin = Event.DiskOrigin.REPLACED;
    } else if (stored.equals(TracePosition.DAMAGED) || traced.equals(TracePosition.DAMAGED)) {
      origin = Event.DiskOrigin.UNKNOWN;
    } else if (stored.isBefore(traced)) {
      origin = Event.DiskOrigin.ROLLED_BACK;
    } else if (stored.incarnation() > traced.incarnation()) {
      origin = Event.DiskOrigin.UNKNOWN;
    }
    int minimum = origin == Event.DiskOrigin.RETAINED ? 1 : computeClockIncarnation(now);
    if (origin == Event.DiskOrigin.RETAINED
        && stored.sequence() == TracePosition.UNKNOWN_SEQUENCE) {
      origin = Event.DiskOrigin.UNKNOWN;
    }
    int number = Math.max(minimum, Math.max(stored.incarnation(), traced.incarnation()) + 1);
    new TracePosition(number, 0).writeFile(getPositionFile(nodeDirectory));
    return new Incarnation(number, origin);
  }

  /** Exceeds the earlier numbers of a node that has averaged less than one start a second. */
  private static int computeClockIncarnation(Instant now) {
    long seconds = Duration.between(CLOCK_EPOCH, now).toSeconds();
    return (int)
        Math.max(EventSink.MIN_CLOCK_INCARNATION, Math.min(MAX_CLOCK_INCARNATION, seconds));
  }
}
