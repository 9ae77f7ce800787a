package io.crashpoint.explorer;

import io.crashpoint.sandbox.runtime.SandboxThread;
import io.crashpoint.sandbox.threads.SimulationThreads;
import io.crashpoint.sandbox.threads.UncountedWorkWatch;
import io.crashpoint.simulator.RunStarts;
import io.crashpoint.simulator.run.RunProgress;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A task that executes runs on one thread, while another thread checks that it does not block. A
 * run never waits for another thread, so a wait that no running thread can end is permanent. Such a
 * thread is abandoned, since a wait may be uninterruptible.
 *
 * <p>Timeouts count samples of the thread's state, so time at a debugger's breakpoint, or in a
 * paused process, does not count.
 */
public final class WatchedTask<T> extends FutureTask<T> {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration UNCOUNTED_CPU_TIMEOUT = Duration.ofSeconds(60);

  /** Bounds a wait in native code, and a loop in a static initializer. */
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(30);

  /** At most this much of the time at a breakpoint counts towards {@link #RUN_TIMEOUT}. */
  private static final Duration SHORT_RUN_DURATION = Duration.ofMinutes(5);

  private static final int MAX_FRAME_COUNT = 30;

  /** After this many consecutive samples without memory, the heap is assumed to stay full. */
  private static final int MAX_FAILED_SAMPLE_COUNT = 20;

  private final Supplier<String> description;
  private final UncountedWorkWatch uncountedWork = new UncountedWorkWatch(UNCOUNTED_CPU_TIMEOUT);
  private volatile @Nullable Thread thread;

  private long sampleCount;
  private long blockedSampleCount;

  /** {@code description} is the subject of an error message, such as "the run of seed S". */
  public WatchedTask(Supplier<String> description, Supplier<T> task) {
    super(RunProgress.bindListener(RunStarts.bindListener(task))::get);
    this.description = description;
  }

  /**
   * Executes {@code task} on a new thread, and returns its result or throws its exception.
   *
   * @throws BlockedRunException if it blocks or does not end
   */
  public static <T> T callWatched(String description, Supplier<T> task) {
    return callWatched(
        runnable -> createThread(runnable).start(), () -> description, () -> false, task);
  }

  /**
   * Does the same on a thread of {@code threads}, which must start it at once. It also gives the
   * task up once {@code overdue} is true.
   */
  public static <T> T callWatched(
      Executor threads, Supplier<String> description, BooleanSupplier overdue, Supplier<T> task) {
    WatchedTask<T> watched = new WatchedTask<>(description, task);
    threads.execute(watched);
    try {
      if (!watched.waitWhile(() -> !overdue.getAsBoolean() || watched.isBlocked())) {
        throw watched.createException("outlasted the time limit");
      }
      return watched.get();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(description.get() + " was interrupted", exception);
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof Error error) {
        throw error;
      }
      throw exception.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(exception.getCause());
    } finally {
      // An abandoned run that still advances would otherwise keep its core and memory for minutes.
      watched.cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  /** Returns a thread that does not keep the JVM alive if it is abandoned. */
  public static Thread createThread(Runnable task) {
    return new SandboxThread(task, "simulation");
  }

  @Override
  public void run() {

    thread = Thread.currentThread();
    try (RunProgress unused = new RunProgress(this::endIfCancelled)) {
      super.run();
    }
  }

  private void endIfCancelled() {
    if (isCancelled()) {
      throw new CancellationException("the run was abandoned");
    }
  }

  /**
   * A run that exhausts the heap also fails the allocations of the waiting thread. They are
   * retried, since the run then ends with its own error result and releases its memory.
   */
  boolean waitWhile(BooleanSupplier condition) throws InterruptedException {
    int failedSampleCount = 0;
    while (!isDone()) {
      try {
        if (failedSampleCount > 0) {
          LockSupport.parkNanos(SAMPLE_INTERVAL.toNanos());
        }
        if (!condition.getAsBoolean() || waitForOneInterval()) {
          break;
        }
        sampleThread();
        failedSampleCount = 0;
      } catch (OutOfMemoryError error) {
        if (++failedSampleCount >= MAX_FAILED_SAMPLE_COUNT) {
          throw error;
        }
      }
    }
    return isDone();
  }

  /** Returns whether the task ended within {@link #SAMPLE_INTERVAL}. */
  private boolean waitForOneInterval() throws InterruptedException {
    try {
      get(SAMPLE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException exception) {
      return true;
    } catch (TimeoutException exception) {
      return false;
    }
  }

  private void sampleThread() {
    Thread own = thread;
    if (own != null && uncountedWork.isOverdue(own) && !isDone()) {
      throw createException(
          "has computed for %s CPU seconds without an event, in the JDK or a dependency"
              .formatted(UNCOUNTED_CPU_TIMEOUT.toSeconds()));
    }
    // A ThreadInfo stops every thread of the JVM, so a short run that is not waiting needs none.
    Thread current = findExecutingThread();
    if (current != null
        && current.getState() == Thread.State.RUNNABLE
        && sampleCount < SHORT_RUN_DURATION.dividedBy(SAMPLE_INTERVAL)) {
      sampleCount++;
      blockedSampleCount = 0;
      return;
    }
    ThreadInfo info = getThreadInfo();
    if (info == null || info.isSuspended()) {
      return;
    }
    blockedSampleCount = isBlocked() ? blockedSampleCount + 1 : 0;
    if (blockedSampleCount >= BLOCKED_TIMEOUT.dividedBy(SAMPLE_INTERVAL)) {
      throw createException(
          "is blocked: it has waited "
              + BLOCKED_TIMEOUT.toSeconds()
              + " seconds for another thread, but all nodes run on one thread");
    }
    if (++sampleCount >= RUN_TIMEOUT.dividedBy(SAMPLE_INTERVAL)) {
      throw createException("did not end within " + RUN_TIMEOUT.toMinutes() + " minutes");
    }
  }

  /** Returns whether the task is waiting, and not for a lock that a running thread will release. */
  public boolean isBlocked() {
    Set<Long> visitedIds = new HashSet<>();
    ThreadInfo info = getThreadInfo();
    while (info != null && info.getThreadState() != Thread.State.RUNNABLE && !info.isSuspended()) {
      if (info.getLockOwnerId() < 0 || !visitedIds.add(info.getThreadId())) {
        return !isDone();
      }
      info = readThreadInfo(info.getLockOwnerId());
      if (info == null) {
        return !isDone();
      }
    }
    return false;
  }

  private @Nullable Thread findExecutingThread() {
    Thread own = thread;
    return own == null ? null : SimulationThreads.findExecutingThread(own);
  }

  private @Nullable ThreadInfo getThreadInfo() {
    Thread current = findExecutingThread();
    return current == null || isDone() ? null : readThreadInfo(current.getId());
  }

  /**
   * Requests one frame, so that the JVM stops the thread first. With no frame it reads the running
   * thread, which can crash JDK 25 while that thread switches continuations.
   */
  private static @Nullable ThreadInfo readThreadInfo(long threadId) {
    return ManagementFactory.getThreadMXBean().getThreadInfo(threadId, 1);
  }

  /** Returns a message with the description, {@code problem} and the stack of the started task. */
  public String describeProblem(String problem) {
    return streamFrames()
        .limit(MAX_FRAME_COUNT)
        .map(frame -> "\n\tat " + frame)
        .collect(Collectors.joining("", description.get() + " " + problem, ""));
  }

  private BlockedRunException createException(String problem) {
    return new BlockedRunException(
        describeProblem(problem),
        streamFrames().anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }

  private Stream<StackTraceElement> streamFrames() {
    Thread own = Objects.requireNonNull(thread);
    return Arrays.stream(
        Objects.requireNonNullElse(SimulationThreads.findExecutingThread(own), own)
            .getStackTrace());
  }
}
