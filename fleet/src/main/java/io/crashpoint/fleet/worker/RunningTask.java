package io.crashpoint.fleet.worker;

import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.Exchange;
import io.crashpoint.ledger.Lease;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A task that this worker has accepted and not finished. Any thread may use it. */
final class RunningTask {
  /**
   * A step that has lasted this long is reported, so that the ledger can name it if it never ends.
   */
  private static final Duration SLOW_STEP_DURATION = Duration.ofSeconds(5);

  /** The time that a cancelled task gets to return by itself. */
  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(10);

  /** A running task's clock is read twice a second, so a longer gap is a pause of this process. */
  private static final Duration MAX_CLOCK_GAP = Duration.ofSeconds(3);

  final Lease lease;
  final CompletableFuture<Boolean> stopRequest = new CompletableFuture<>();
  final CompletableFuture<ExecutorMessage.Finish> finish = new CompletableFuture<>();

  private final CompletableFuture<Long> cancelNanos = new CompletableFuture<>();
  private String step = "";
  private long clockNanos = System.nanoTime();
  private long stepNanos;

  /** The time since the first step, or since the last pause. */
  private long executedNanos;

  private boolean executing;
  private boolean transferring;
  private boolean overdue;

  RunningTask(Lease lease) {
    this.lease = lease;
  }

  private void updateClock() {
    long gapNanos = System.nanoTime() - clockNanos;
    clockNanos += gapNanos;
    if (gapNanos > MAX_CLOCK_GAP.toNanos()) {
      executedNanos = 0;
    } else {
      stepNanos += transferring ? 0 : gapNanos;
      executedNanos += executing ? gapNanos : 0;
    }
  }

  /** Starts the timeout for loading the campaign, which precedes the first step. */
  synchronized void startLoading() {
    updateClock();
    stepNanos = 0;
  }

  synchronized void startStep(String description) {
    updateClock();
    step = description;
    stepNanos = 0;
    executing = true;
    overdue = false;
  }

  /** A transfer has its own timeout. A step with a description is a run, which waits for none. */
  synchronized void setTransferring(boolean transferInProgress) {
    transferring = transferInProgress && step.isEmpty();
  }

  synchronized boolean hasStepExceeded(Duration duration) {
    updateClock();
    return stepNanos > duration.toNanos();
  }

  boolean isStepSlow() {
    return hasStepExceeded(SLOW_STEP_DURATION);
  }

  /** See {@link Exchange.CampaignReport#executedMillis}. */
  synchronized long getExecutedMillis() {
    updateClock();
    return executing && !cancelNanos.isDone()
        ? 1 + TimeUnit.NANOSECONDS.toMillis(executedNanos)
        : 0;
  }

  synchronized Exchange.HeldTask describeTask() {
    return new Exchange.HeldTask(
        lease, isStepSlow() ? step : "", executing ? TimeUnit.NANOSECONDS.toMillis(stepNanos) : 0);
  }

  /** Does nothing if the step that the ledger meant has ended meanwhile. */
  synchronized void markOverdue() {
    overdue = isStepSlow();
  }

  synchronized boolean isOverdue() {
    return overdue;
  }

  /** Does nothing if the task has finished. */
  synchronized void failTask(Completion.Cause cause, String message) {
    finish.complete(
        new ExecutorMessage.Finish(
            new Completion(lease, null, null, new Completion.Failure(cause, message, step)), 0));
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
