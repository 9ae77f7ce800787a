package io.crashpoint.fleet.coordinator;

import io.crashpoint.ledger.database.LedgerException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a step on a thread of its own, and carries on after failures. */
public final class BackgroundLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundLoop.class);
  private static final long FAILURE_DELAY_MILLIS = 250;
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** One iteration. */
  public interface Step {
    void runStep() throws InterruptedException;
  }

  private final Thread thread;
  private volatile boolean closed;

  public BackgroundLoop(String name, long delayMillis, Step step) {
    thread = new Thread(() -> repeatStep(delayMillis, step), name);
    thread.setDaemon(true);
    thread.start();
  }

  private void repeatStep(long delayMillis, Step step) {
    long nextLogNanos = System.nanoTime();
    try {
      while (!closed) {
        try {
          step.runStep();
          Thread.sleep(delayMillis);
        } catch (RuntimeException | OutOfMemoryError exception) {
          if (!closed && System.nanoTime() - nextLogNanos >= 0) {
            LOG.warn(
                "{}",
                exception.toString(),
                exception instanceof LedgerException ? null : exception);
            nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
          }
          Thread.sleep(FAILURE_DELAY_MILLIS);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  StackTraceElement[] getStackTrace() {
    return thread.getStackTrace();
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
