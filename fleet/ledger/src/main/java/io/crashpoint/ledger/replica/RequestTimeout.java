package io.crashpoint.ledger.replica;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The timeout of one kind of request to the Raft node. It is twice the duration of the last one
 * that succeeded, even too late. A fixed timeout would fail every request while all disks are slow.
 */
final class RequestTimeout {
  private static final long POLL_INTERVAL_MILLIS = 200;

  private final ReplicaMachine machine;
  private final long minSeconds;
  private final long maxSeconds;
  private volatile long timeoutSeconds;

  RequestTimeout(ReplicaMachine machine, long minSeconds, long maxSeconds) {
    this.machine = machine;
    this.minSeconds = minSeconds;
    this.maxSeconds = maxSeconds;
    timeoutSeconds = minSeconds;
  }

  /** Returns the value of the future that {@code request} starts. */
  <T> T waitForResult(Supplier<CompletableFuture<T>> request)
      throws IOException, InterruptedException {
    long startNanos = machine.readNanos();
    CompletableFuture<T> result =
        request
            .get()
            .thenApply(
                value -> {
                  long seconds = measureSeconds(startNanos);
                  timeoutSeconds = Math.max(minSeconds, Math.min(maxSeconds, 2 * seconds));
                  return value;
                });
    while (true) {
      try {
        return result.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (ExecutionException exception) {
        throw new IOException(Objects.requireNonNull(exception.getCause()).getMessage());
      } catch (TimeoutException exception) {
        long seconds = timeoutSeconds;
        if (measureSeconds(startNanos) >= seconds) {
          // A blocked disk must not keep a long timeout.
          timeoutSeconds = minSeconds;
          throw new IOException("no majority answered within " + seconds + " s");
        }
      }
    }
  }

  private long measureSeconds(long startNanos) {
    return TimeUnit.NANOSECONDS.toSeconds(machine.readNanos() - startNanos);
  }
}
