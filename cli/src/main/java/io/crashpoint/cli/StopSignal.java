package io.crashpoint.cli;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Delays the exit after SIGTERM or SIGINT until the command has closed this object, for a bounded
 * time.
 */
final class StopSignal implements AutoCloseable {
  /** Kubernetes kills a container 30 s after SIGTERM by default. */
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(23);

  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean received;

  StopSignal() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::waitUntilClosed, "stop-signal"));
  }

  boolean isReceived() {
    return received;
  }

  private void waitUntilClosed() {
    if (closed.getCount() > 0) {
      received = true;
      try {
        if (!closed.await(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
          System.err.println(
              "no coordinator answered in time, so any unsent results stay in the spool");
        }
        // The JVM would exit with 128 plus the signal's number, which a supervisor counts as a
        // failure.
        Runtime.getRuntime().halt(ExitStatus.PASS);
      } catch (InterruptedException exception) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
