package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.LoadedTarget;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Why an incarnation failed.
 *
 * @param site the exception's class and the library method that threw it, which groups findings
 */
public record FailureCause(String reason, String site) {
  private static final int MAX_REASON_LENGTH = 500;
  private static final int MAX_CAUSE_DEPTH = 20;

  private static final int MAX_WORD_COUNT = 4;

  static FailureCause describeException(Throwable exception, LoadedTarget target) {
    Throwable root =
        Stream.iterate(exception, Objects::nonNull, Throwable::getCause)
            .limit(MAX_CAUSE_DEPTH)
            .reduce(exception, (outer, cause) -> cause);
    Optional<StackTraceElement> frame =
        Arrays.stream(root.getStackTrace())
            .filter(element -> target.isLibraryClass(element.getClassName()))
            .findFirst();
    String reason = root.toString();
    return new FailureCause(
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))
            + frame.map(element -> " at " + formatFrame(element)).orElse(""),
        root.getClass().getSimpleName()
            + frame
                .map(element -> " in " + formatMethod(element) + extractWords(root, element))
                .orElse(""));
  }

  /**
   * Returns the first plain words of a message that the library wrote, which tell the checks of one
   * method apart. The JDK's messages differ between releases.
   */
  private static String extractWords(Throwable exception, StackTraceElement libraryFrame) {
    String message = exception.getMessage();
    boolean implicit =
        exception instanceof NullPointerException
            || exception instanceof IndexOutOfBoundsException
            || exception instanceof ClassCastException;
    if (message == null || implicit || !exception.getStackTrace()[0].equals(libraryFrame)) {
      return "";
    }
    return Arrays.stream(message.split(" ", -1))
        .filter(word -> word.matches("[A-Za-z][a-z]+"))
        .limit(MAX_WORD_COUNT)
        .collect(Collectors.joining(" ", ": ", ""));
  }

  /** Returns a frame such as "Log.append(Log.java:12)". */
  public static String formatFrame(StackTraceElement frame) {
    return formatMethod(frame) + "(" + frame.getFileName() + ":" + frame.getLineNumber() + ")";
  }

  private static String formatMethod(StackTraceElement frame) {
    String method = frame.getMethodName().replaceAll("^lambda\\$(.*)\\$[0-9]+$", "$1");
    return frame.getClassName().substring(frame.getClassName().lastIndexOf('.') + 1) + "." + method;
  }
}
