package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.simulator.run.RunContext;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest exceptions in the threads of one incarnation. A library with threads usually catches
 * an exception and retries or shuts down, so only these tell the causes of its stalls apart.
 */
final class RecentExceptions {
  private static final int MAX_EXCEPTION_COUNT = 64;

  /** In election timeouts. A shutdown may wait for other threads before the adapter sees it. */
  private static final int STOP_WINDOW = 1;

  private static final Pattern PLATFORM_CLASSES =
      Pattern.compile("(java|jdk|sun|simulated|io\\.crashpoint\\.(disk|sandbox))\\..*");

  /**
   * The stack of a continuation ends with the frames of its carrier, which may be in a real pool.
   */
  private static final Pattern POOL_CLASSES =
      Pattern.compile("(?!java\\.).*\\.concurrent\\.(ThreadPoolExecutor|ForkJoinPool)");

  /** The frames between a handler and {@link #addCaught}. */
  private static final Pattern REPORTING_CLASSES =
      Pattern.compile("io\\.crashpoint\\.(simulator\\.node|sandbox)\\..*");

  private static final Set<String> EXPECTED_EXCEPTION_NAMES =
      Set.of("CancellationException", "RejectedExecutionException");

  private record CaughtException(
      Throwable exception, long timeMicros, @Nullable ScheduledThread thread) {
    /** The worker of a pool outlives its task, and ends when it is idle. */
    boolean hasEndedThread() {
      return thread != null
          && thread.hasEnded()
          && Arrays.stream(exception.getStackTrace())
              .noneMatch(frame -> POOL_CLASSES.matcher(frame.getClassName()).matches());
    }
  }

  private final RunContext context;

  /** The newest comes first. */
  private final ArrayDeque<CaughtException> caught = new ArrayDeque<>();

  private @Nullable Throwable uncaught;
  private @Nullable CaughtException linkageError;

  /** Since the last progress. The rest of the task that it ended has not run. */
  private @Nullable Throwable taskLinkageError;

  private long progressMicros;

  /** The first unchecked exceptions since the node last applied a command. */
  private final List<CaughtException> fatalCandidates = new ArrayList<>();

  /** The latest exceptions that an apply has followed. */
  private final ArrayDeque<Throwable> outlived = new ArrayDeque<>();

  RecentExceptions(RunContext context) {
    this.context = context;
  }

  @SuppressWarnings("ReferenceEquality") // One exception passes through many handlers.
  void addCaught(Throwable exception) {
    if ((!caught.isEmpty() && caught.getFirst().exception() == exception) || isPlatformProbe()) {
      return;
    }
    ThreadScheduler threads = ThreadScheduler.findCurrent();
    CaughtException entry =
        new CaughtException(
            exception,
            context.queue().getNowMicros(),
            threads == null ? null : threads.getCurrentThread());
    caught.addFirst(entry);
    if (exception instanceof LinkageError) {
      linkageError = entry;
      if (isCaughtByExecutor()) {
        taskLinkageError = exception;
      }
    }
    if (caught.size() > MAX_EXCEPTION_COUNT) {
      caught.removeLast();
    }
    if (fatalCandidates.size() < MAX_EXCEPTION_COUNT
        && isUnchecked(FailureClassifier.findRootCause(exception))) {
      fatalCandidates.add(entry);
    }
  }

  private static boolean isCaughtByExecutor() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getClassName)
                    .dropWhile(name -> REPORTING_CLASSES.matcher(name).matches())
                    .limit(1)
                    .anyMatch(name -> name.contains(".concurrent.")));
  }

  /** A static initializer catches exceptions to find out what the JVM supports. */
  private static boolean isPlatformProbe() {
    ThreadScheduler threads = ThreadScheduler.findCurrent();
    return threads != null && threads.isInitializingClass();
  }

  /** A start that succeeds has dealt with its exceptions. */
  void clearCaught() {
    caught.clear();
    linkageError = null;
    fatalCandidates.clear();
    recordProgress();
  }

  /** Records an apply or the end of a recovery. No exception before it was fatal. */
  void recordProgress() {
    for (CaughtException entry : fatalCandidates) {
      outlived.addFirst(entry.exception());
      if (outlived.size() > MAX_EXCEPTION_COUNT) {
        outlived.removeLast();
      }
    }
    fatalCandidates.clear();
    taskLinkageError = null;
    progressMicros = context.queue().getNowMicros();
  }

  /**
   * Throws if a class did not link since {@code startMicros}, or ended a task since the last
   * progress. The library may have a fallback, but a stall then shows no bug.
   */
  void requireLinkedClasses(long startMicros) {
    if (linkageError != null && linkageError.timeMicros() >= startMicros) {
      FailureClassifier.throwRunError(linkageError.exception());
    } else if (taskLinkageError != null) {
      FailureClassifier.throwRunError(taskLinkageError);
    }
  }

  long getProgressMicros() {
    return progressMicros;
  }

  /** Retains the first such exception; later ones are usually its consequences. */
  void addUncaught(Throwable exception) {
    uncaught = Objects.requireNonNullElse(uncaught, exception);
  }

  /** Adds the library's last exception to a {@code failure} that the adapter created. */
  FailureCause explainFailure(FailureCause failure) {
    return failure.stack().isEmpty()
            || !context.target().isAdapterClass(failure.stack().get(0).getClassName())
        ? failure
        : streamCaught(
                context.queue().getNowMicros() - context.getElectionTimeouts(STOP_WINDOW),
                exception -> isUnchecked(exception) || exception instanceof FileSystemException)
            .findFirst()
            .map(cause -> failure.addExplanation("its last exception was", cause))
            .orElse(failure);
  }

  /** Returns the messages of the I/O errors that were caught just before a stop at this time. */
  String getLatestIoMessages() {
    long startMicros = context.queue().getNowMicros() - context.getElectionTimeouts(STOP_WINDOW);
    return caught.stream()
        .takeWhile(entry -> entry.timeMicros() >= startMicros)
        .map(entry -> FailureClassifier.findRootCause(entry.exception()))
        .filter(IOException.class::isInstance)
        .map(error -> FailureClassifier.describeException(error, context.target()).messages())
        .collect(Collectors.joining());
  }

  /**
   * Returns the library's first unchecked exception since the node last applied a command, of a
   * thread that has ended since. A thread that continued has dealt with its exception.
   */
  Optional<FailureCause> findFatal(Set<String> harmlessSites) {
    return fatalCandidates.stream()
        .filter(CaughtException::hasEndedThread)
        .map(entry -> FailureClassifier.describeException(entry.exception(), context.target()))
        .filter(cause -> isThrownByLibrary(cause) && !harmlessSites.contains(cause.site()))
        .findFirst();
  }

  /** Returns the {@link FailureCause#site} of the latest exceptions that an apply has followed. */
  Stream<String> streamOutlivedSites() {
    return outlived.stream()
        .map(exception -> FailureClassifier.describeException(exception, context.target()).site());
  }

  /**
   * Returns the newest exception of the site that has thrown most often since {@code startMicros}.
   */
  Optional<FailureCause> findMostFrequent(
      long startMicros, Predicate<Throwable> filter, Set<String> harmlessSites) {
    return streamCaught(startMicros, filter)
        .filter(cause -> !harmlessSites.contains(cause.site()))
        .collect(Collectors.groupingBy(FailureCause::site, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .max(Comparator.comparingInt(List::size))
        .map(causes -> causes.get(0));
  }

  private Stream<FailureCause> streamCaught(long startMicros, Predicate<Throwable> filter) {
    return caught.stream()
        .takeWhile(entry -> entry.timeMicros() >= startMicros)
        .map(entry -> FailureClassifier.findRootCause(entry.exception()))
        .filter(filter)
        .map(exception -> FailureClassifier.describeException(exception, context.target()))
        .filter(this::isThrownByLibrary);
  }

  static boolean isUnchecked(Throwable exception) {
    return exception instanceof Error
        || (exception instanceof RuntimeException
            && !EXPECTED_EXCEPTION_NAMES.contains(exception.getClass().getSimpleName()));
  }

  /** The end of a file and an interrupt are ordinary control flow. */
  static boolean isIoError(Throwable exception) {
    return exception instanceof IOException
        && !(exception instanceof EOFException || exception instanceof InterruptedIOException);
  }

  Optional<FailureCause> findUncaught() {
    return Optional.ofNullable(uncaught)
        .map(exception -> FailureClassifier.describeException(exception, context.target()));
  }

  /** The adapter's own exceptions, such as a timeout of its transport, name no cause. */
  private boolean isThrownByLibrary(FailureCause cause) {
    return findThrowingFrame(cause)
        .filter(frame -> context.target().isLibraryClass(frame.getClassName()))
        .isPresent();
  }

  /**
   * Names the line of a {@code failure} that the library did not throw, since reports show only the
   * library's frames.
   */
  FailureCause addAdapterFrame(FailureCause failure) {
    return findThrowingFrame(failure)
        .filter(frame -> !isThrownByLibrary(failure))
        .map(
            frame ->
                failure.reason()
                    + "; thrown outside the library, at "
                    + FailureCause.formatFrame(frame))
        .map(
            reason -> new FailureCause(reason, failure.site(), failure.stack(), failure.messages()))
        .orElse(failure);
  }

  private static Optional<StackTraceElement> findThrowingFrame(FailureCause cause) {
    return cause.stack().stream()
        .filter(frame -> !PLATFORM_CLASSES.matcher(frame.getClassName()).matches())
        .findFirst();
  }
}
