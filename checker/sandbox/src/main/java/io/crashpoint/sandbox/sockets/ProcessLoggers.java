package io.crashpoint.sandbox.sockets;

import io.crashpoint.sandbox.concurrent.ProcessState;
import io.crashpoint.sandbox.files.NodeLogHandler;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.Logger;

/**
 * Gives each process its own loggers of {@code java.util.logging}, which write to its log. The
 * JVM's loggers would keep a server's handlers for later runs, and print to the real console.
 */
public final class ProcessLoggers {
  private ProcessLoggers() {}

  /** A new logger starts with the level that the JVM's logger of that name has, if any. */
  @Replaces(Logger.class)
  public static Logger getLogger(String name) {
    if (Sandbox.getCurrent().getProcess() == null) {
      return Logger.getLogger(name);
    }
    Map<String, Logger> loggers = ProcessState.getLoggers();
    Logger logger = loggers.get(name);
    if (logger == null) {
      logger = new Logger(name, null) {};
      if (name.isEmpty()) {
        logger.setLevel(Level.INFO);
        logger.addHandler(new NodeLogHandler());
      } else {
        logger.setParent(getLogger(name.substring(0, Math.max(0, name.lastIndexOf('.')))));
        Logger configured = LogManager.getLogManager().getLogger(name);
        logger.setLevel(configured == null ? null : configured.getLevel());
      }
      loggers.put(name, logger);
    }
    return logger;
  }
}
