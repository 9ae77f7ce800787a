package io.crashpoint.fleet.worker;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * What a worker did when, for benchmarks/fleet-time. A line has the tab-separated fields Unix
 * milliseconds, {@link Event} and the event's values. Many threads may share it.
 */
public final class TimingLog {
  /** Each constant names its values. The time of an event with a duration is its end. */
  enum Event {
    /** The campaign id, the task id and the attempt. */
    TASK_START,
    /** The task id and the step's description. */
    STEP,
    /** The task id, and the failure message if there is one. */
    TASK_END,
    /** The operation, the duration in milliseconds, and the byte count of argument and answer. */
    TRANSFER,
    /**
     * The duration, the counts of results and free threads, the permitted wait, and the success.
     */
    EXCHANGE
  }

  private final @Nullable Path file;
  private final StringBuilder buffer = new StringBuilder();

  /** Records nothing if {@code file} is null. */
  public TimingLog(@Nullable Path file) {
    this.file = file;
  }

  void recordEvent(Event event, Object... values) {
    if (file == null) {
      return;
    }
    synchronized (buffer) {
      buffer.append(System.currentTimeMillis()).append('\t').append(event);
      for (Object value : values) {
        buffer.append('\t').append(value.toString().replace('\t', ' ').replace('\n', ' '));
      }
      buffer.append('\n');
    }
  }

  /** Appends the recorded events to the file. They are discarded if that fails. */
  void flushEvents() throws IOException {
    String lines;
    synchronized (buffer) {
      lines = buffer.toString();
      buffer.setLength(0);
    }
    if (file != null) {
      Files.write(
          file,
          lines.getBytes(StandardCharsets.UTF_8),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    }
  }
}
