package io.crashpoint.campaign.explain;

import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.report.Formats;
import io.crashpoint.simulator.RunStarts;
import io.crashpoint.simulator.node.ExceptionText;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats trials on a fixed number of threads until a deadline. It does not wait for a trial beyond
 * the deadline, so neither a long run nor a blocked one delays the result.
 */
final class TrialRunner implements AutoCloseable {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final ExecutorService executor;
  private final int threadCount;
  private final long endNanos;
  private final Consumer<String> progress;
  private final AtomicLong errorCount = new AtomicLong();
  private final AtomicReference<@Nullable RuntimeException> firstError = new AtomicReference<>();
  private final AtomicReference<@Nullable Error> fatalError = new AtomicReference<>();
  private long lastProgressNanos = System.nanoTime();

  TrialRunner(int threadCount, Duration timeLimit, Consumer<String> progress) {
    this.threadCount = threadCount;
    this.progress = progress;
    endNanos = System.nanoTime() + timeLimit.toNanos();
    executor = Executors.newFixedThreadPool(threadCount, WatchedTask::createThread);
  }

  /** Returns a condition that holds once {@code share} of the remaining time has passed. */
  BooleanSupplier createDeadline(double share) {
    long nowNanos = System.nanoTime();
    long deadlineNanos = nowNanos + (long) (share * (endNanos - nowNanos));
    return () -> System.nanoTime() - deadlineNanos >= 0;
  }

  /**
   * Repeats {@code trial} on all threads until {@code isDone}, or for {@code share} of the
   * remaining time.
   */
  void repeatTrials(double share, BooleanSupplier isDone, Runnable trial, Supplier<String> status) {
    AtomicBoolean ended = new AtomicBoolean();
    for (int index = 0; index < threadCount; index++) {
      executor.execute(
          () -> {
            try (RunStarts unused =
                new RunStarts(
                    () -> {
                      if (ended.get()) {
                        throw new CancellationException();
                      }
                    })) {
              while (!ended.get() && !isDone.getAsBoolean()) {
                runTrial(trial);
              }
            }
          });
    }
    try {
      waitUntil(share, isDone, status);
    } finally {
      ended.set(true);
    }
  }

  /** Starts {@code task} on one of the threads. */
  <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, executor);
  }

  /**
   * Returns the result of {@code task}, unless it fails or outlasts {@code share} of the remaining
   * time.
   */
  <T> Optional<T> waitForResult(CompletableFuture<T> task, double share, String status) {
    waitUntil(share, task::isDone, () -> status);
    try {
      return Optional.ofNullable(task.isDone() ? task.join() : null);
    } catch (CompletionException exception) {
      recordError(exception.getCause() instanceof RuntimeException cause ? cause : exception);
      return Optional.empty();
    }
  }

  /** Describes the exceptions of the trials and tasks so far. */
  List<String> listProblems() {
    RuntimeException error = firstError.get();
    return error == null
        ? List.of()
        : List.of(
            Formats.formatCount(errorCount.get(), "trial")
                + " ended with an error, the first with "
                + ExceptionText.sanitizeText(error.toString()));
  }

  private void runTrial(Runnable trial) {
    try {
      trial.run();
    } catch (RuntimeException exception) {
      recordError(exception);
    } catch (Error error) {
      fatalError.set(error);
    }
  }

  private void recordError(RuntimeException exception) {
    if (!(exception instanceof CancellationException)) {
      errorCount.incrementAndGet();
      firstError.compareAndSet(null, exception);
    }
  }

  private void waitUntil(double share, BooleanSupplier isDone, Supplier<String> status) {
    BooleanSupplier isOverdue = createDeadline(share);
    while (!isDone.getAsBoolean() && !isOverdue.getAsBoolean()) {
      Error error = fatalError.get();
      if (error != null) {
        throw error;
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
        lastProgressNanos = System.nanoTime();
        progress.accept(
            Duration.ofNanos(endNanos - lastProgressNanos).toSeconds()
                + " s left: "
                + status.get());
      }
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
