package io.crashpoint.sandbox.time;

import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.jspecify.annotations.Nullable;

/** Replaces {@link LogRecord}, with the node's time. */
public class SimulatedLogRecord extends LogRecord {
  private static final long serialVersionUID = 1;

  public SimulatedLogRecord(Level level, @Nullable String message) {
    super(level, message);
    super.setInstant(ClockCalls.now());
  }
}
