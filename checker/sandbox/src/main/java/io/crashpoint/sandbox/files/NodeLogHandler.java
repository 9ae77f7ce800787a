package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.runtime.ConsoleStream;
import java.util.logging.LogRecord;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;

/**
 * Stands for {@code FileHandler} and {@code ConsoleHandler} in a threaded target, which may have no
 * way to turn them off. It writes to the node's log, and to no file.
 */
@SuppressWarnings("UnusedVariable") // The constructors are those of FileHandler.
public class NodeLogHandler extends StreamHandler {
  public NodeLogHandler() {}

  public NodeLogHandler(String pattern) {}

  public NodeLogHandler(String pattern, boolean append) {}

  public NodeLogHandler(String pattern, int limit, int count) {}

  public NodeLogHandler(String pattern, int limit, int count, boolean append) {}

  public NodeLogHandler(String pattern, long limit, int count, boolean append) {}

  /** The library's formatter is skipped, since it could block under a monitor of the JDK. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized")
  public void publish(LogRecord record) {
    if (record.getLevel().intValue() >= getLevel().intValue()) {
      ConsoleStream.getStream()
          .println(record.getLevel() + " " + new SimpleFormatter().formatMessage(record));
    }
  }
}
