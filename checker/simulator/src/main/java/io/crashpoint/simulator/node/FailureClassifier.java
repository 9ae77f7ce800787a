package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.runtime.ProcessCalls;
import io.crashpoint.sandbox.runtime.UnsupportedCalls;
import io.crashpoint.sandbox.threads.BlockedThread;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.InvalidSettingException;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a library's failures from errors of the checker or its input, and names their causes. */
final class FailureClassifier {

  /** How an incarnation failed. */
  record Failure(Event.FailureKind kind, FailureCause cause) {}

  /** The text is part of stored findings' digests. */
  static final Failure RECURSION =
      new Failure(
          Event.FailureKind.HUNG,
          new FailureCause("a task exceeded its loop budget", "loop budget"));

  private static final Pattern HOST_PATH =
      Pattern.compile("/(var/)?tmp(/[^/]+)?|/(dev|etc|proc|sys)/.*");

  private static final int MAX_REASON_LENGTH = 500;
  private static final int MAX_CAUSE_DEPTH = 20;
  private static final int MAX_WORD_COUNT = 4;

  /** Every failed check of a library would have one site in such a class, so its caller counts. */
  private static final Pattern ASSERTION_CLASSES =
      Pattern.compile(".*[.$](Preconditions|Requires|Validate|Verify|Assert(s|ions)?)");

  private FailureClassifier() {}

  /** Returns whether {@code exception} is no failure of the library, and so must end the run. */
  static boolean isRunError(Throwable exception) {
    return findRootCause(exception) instanceof OutOfMemoryError
        || exception instanceof InvalidSettingException
        || findLinkageError(exception) != null;
  }

  /** A future or a reflective call wraps the error of a class that is missing or does not link. */
  private static @Nullable LinkageError findLinkageError(Throwable exception) {
    for (Throwable cause : listCauses(exception)) {
      if (cause instanceof LinkageError error) {
        return error;
      }
    }
    return null;
  }

  /** Returns {@code exception} and its causes, the outermost first. */
  private static List<Throwable> listCauses(Throwable exception) {
    try {
      List<Throwable> causes = new ArrayList<>();
      for (Throwable cause = exception;
          cause != null && causes.size() < MAX_CAUSE_DEPTH;
          cause = cause.getCause()) {
        causes.add(cause);
      }
      return causes;
    } catch (RuntimeException causeFailure) {
      return List.of(exception); // getCause is library code.
    }
  }

  /**
   * Records an escape if {@code exception} or one of its causes comes from a gap in the sandbox.
   */
  static void recordUnsupportedCall(Throwable exception, RunContext context) {
    for (Throwable cause : listCauses(exception)) {
      String escape = UnsupportedCalls.findEscape(cause, context.target().getClassLoader());
      if (escape != null) {
        context.sandbox().recordEscape(escape);
      }
    }
  }

  /** Throws {@code exception}, for which {@link #isRunError} holds. */
  static void throwRunError(Throwable exception) {
    if (findRootCause(exception) instanceof OutOfMemoryError error) {
      throw error;
    }
    if (exception instanceof InvalidSettingException badInput) {
      throw badInput;
    }
    if (findLinkageError(exception) instanceof ExceptionInInitializerError) {
      throw new IllegalStateException(
          "a static initializer of the target failed: " + findRootCause(exception), exception);
    }
    throw new IllegalStateException(
        "the target's jars are incomplete or do not match (--library replaces every library jar): "
            + findLinkageError(exception),
        exception);
  }

  /** Classifies an {@code exception} that the library threw or reported, as {@code kind} says. */
  static Failure classifyException(
      Event.FailureKind kind, Throwable exception, RunContext context) {
    if (findRootCause(exception) instanceof StackOverflowError) {
      return RECURSION;
    }
    recordMissingHostPath(exception, context);
    return new Failure(kind, describeException(exception, context.target()));
  }

  static FailureCause describeException(Throwable exception, LoadedTarget target) {
    try {
      return describeRootCause(exception, target);
    } catch (RuntimeException descriptionFailure) {
      // The exception's getMessage, toString and getCause are library code too.
      Class<?> type = exception.getClass();
      return new FailureCause(type.getName(), type.getSimpleName());
    }
  }

  /** A failure on a missing directory that every host has is not a bug of the library. */
  private static void recordMissingHostPath(Throwable exception, RunContext context) {
    listCauses(exception).stream()
        .map(
            cause ->
                cause instanceof NoSuchFileException missing
                    ? String.valueOf(missing.getFile())
                    : "")
        .filter(HOST_PATH.asMatchPredicate())
        .findFirst()
        .ifPresent(
            path ->
                context
                    .sandbox()
                    .recordEscape(
                        "it needs the host's path "
                            + path
                            + "; create its directory in formatNode, or configure a path below the data directory"));
  }

  /** {@code loopName} ends with a source line, which does not group findings. */
  static Failure describeEndlessLoop(String loopName) {
    return new Failure(
        Event.FailureKind.HUNG,
        new FailureCause(
            "a loop in " + loopName + " repeats its state",
            FailureCause.ENDLESS_LOOP_PREFIX + FailureCause.formatMethod(loopName)));
  }

  /** Describes a deadlock by its threads' stacks, and groups it by where they wait. */
  static Failure describeDeadlock(List<BlockedThread> cycle) {
    String site =
        cycle.stream()
            .flatMap(thread -> thread.frames().stream().limit(1))
            .map(FailureCause::formatMethod)
            .sorted()
            .collect(Collectors.joining(" and ", "deadlock in ", ""));
    return new Failure(
        Event.FailureKind.HUNG, new FailureCause("deadlock: " + formatStacks(cycle), site));
  }

  static String formatStacks(List<BlockedThread> threads) {
    return threads.stream()
        .map(
            thread ->
                thread.frames().stream()
                    .map(FailureCause::formatFrame)
                    .collect(
                        Collectors.joining(
                            " < ",
                            "thread '" + thread.name() + "' at ",
                            thread.frames().isEmpty() ? "no frame of the library" : "")))
        .collect(Collectors.joining("; "));
  }

  /** Returns whether the JVM throws such an {@code exception} without a throw statement. */
  static boolean isImplicit(Throwable exception) {
    return exception instanceof NullPointerException
        || exception instanceof IndexOutOfBoundsException
        || exception instanceof ClassCastException;
  }

  static Throwable findRootCause(Throwable exception) {
    List<Throwable> causes = listCauses(exception);
    return causes.get(causes.size() - 1);
  }

  /**
   * Returns whether the adapter used a method or field that this release of its library lacks. A
   * library's thread would catch that error like a failure of its state machine.
   */
  static boolean isAdapterMismatch(Throwable exception, LoadedTarget target) {
    return exception instanceof IncompatibleClassChangeError
        && Arrays.stream(exception.getStackTrace())
            .limit(1)
            .anyMatch(
                frame ->
                    frame
                        .getClassName()
                        .startsWith(target.getTarget().getClass().getPackageName()));
  }

  private static FailureCause describeRootCause(Throwable exception, LoadedTarget target) {
    Throwable root = findRootCause(exception);
    Optional<StackTraceElement> frame =
        Arrays.stream(root.getStackTrace())
            .filter(element -> target.isLibraryClass(element.getClassName()))
            .filter(element -> !ASSERTION_CLASSES.matcher(element.getClassName()).matches())
            .filter(element -> !isFactoryFrame(element, root))
            .findFirst();
    String reason = UnsupportedCalls.restoreClassNames(root.toString());
    return new FailureCause(
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))
            + frame.map(element -> " at " + FailureCause.formatFrame(element)).orElse(""),
        root.getClass().getSimpleName()
            + frame
                .map(
                    element ->
                        " in " + FailureCause.formatMethod(element) + extractWords(root, element))
                .orElse(""),
        List.of(root.getStackTrace()),
        joinMessages(exception, Collections.newSetFromMap(new IdentityHashMap<>())));
  }

  /** A method of the exception's class or of a superclass creates it for all of its callers. */
  private static boolean isFactoryFrame(StackTraceElement frame, Throwable exception) {
    return Stream.<Class<?>>iterate(exception.getClass(), Objects::nonNull, Class::getSuperclass)
        .anyMatch(type -> type.getName().equals(frame.getClassName()));
  }

  private static String joinMessages(Throwable exception, Set<Throwable> visited) {
    StringBuilder messages = new StringBuilder();
    for (Throwable cause : listCauses(exception)) {
      if (visited.add(cause)) {
        messages.append(cause instanceof IOException ? "IOException: " : "");
        messages.append(cause.getMessage()).append('\n');
        for (Throwable suppressed : cause.getSuppressed()) {
          messages.append(joinMessages(suppressed, visited));
        }
      }
    }
    return messages.toString();
  }

  /**
   * Returns the first plain words of a message that the library wrote, which tell the checks of one
   * method apart. The JDK's messages differ between releases.
   */
  static String extractWords(Throwable exception, StackTraceElement libraryFrame) {
    String message = exception.getMessage();
    if (message != null && message.startsWith(ProcessCalls.EXIT_MESSAGE_PREFIX)) {
      return ": " + message; // A library may exit through one method, with a status for each cause.
    }
    if (message == null
        || isImplicit(exception)
        || !exception.getStackTrace()[0].equals(libraryFrame)) {
      return "";
    }
    // Some messages are only an error code, to which toString adds the reason.
    String words = selectPlainWords(message);
    return ": " + (words.isEmpty() ? selectPlainWords(exception.toString()) : words);
  }

  private static String selectPlainWords(String text) {
    return Arrays.stream(text.split(" ", -1))
        .filter(word -> word.matches("[A-Za-z][a-z]+"))
        .limit(MAX_WORD_COUNT)
        .collect(Collectors.joining(" "));
  }
}
