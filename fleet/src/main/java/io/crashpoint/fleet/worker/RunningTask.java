package io.crashpoint.fleet.worker;

import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.Exchange;
import io.crashpoint.ledger.Lease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A task that this worker has accepted and not finished. Any thread may use it. */
final class RunningTask {
  /**
   * A step that has lasted this long is reported, so that the ledger can name it if it never ends.
   */
  private static final Duration SLOW_STEP_DURATION = Duration.ofSeconds(5);

  /** The time that a cancelled task gets to return by itself. */
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);

  final Lease lease;
  final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
  final CompletableFuture<ExecutorMessage.Finish> finish = new CompletableFuture<>();

  private final CompletableFuture<Long> cancelNanos = new CompletableFuture<>();
  private String step = "";
  private long stepNanos = System.nanoTime();

  RunningTask(Lease lease) {
    this.lease = lease;
  }

  synchronized void startStep(String description) {
    step = description;
    stepNanos = System.nanoTime();
  }

  synchronized boolean hasStepExceeded(Duration duration) {
    return System.nanoTime() - stepNanos > duration.toNanos();
  }

  synchronized Exchange.HeldTask describeTask() {
    return new Exchange.HeldTask(lease, hasStepExceeded(SLOW_STEP_DURATION) ? step : "");
  }

  /** Does nothing if the task has finished. */
  synchronized void failTask(String message) {
    finish.complete(new ExecutorMessage.Finish(Completion.createFailure(lease, message, step), 0));
  }

  void requestStop() {
    stopRequest.complete(true);
  }

  void cancelTask() {
    cancelNanos.complete(System.nanoTime());
    requestStop();
  }

  boolean hasIgnoredCancellation() {
    return cancelNanos.isDone()
        && System.nanoTime() - cancelNanos.join() > CANCEL_TIMEOUT.toNanos();
  }
}
