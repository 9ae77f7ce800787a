package io.crashpoint.simulator.engine;

import io.crashpoint.simulator.loading.LoadedTarget;
import java.util.Arrays;
import java.util.Optional;

/**
 * Why an incarnation failed.
 *
 * @param site the exception's class and the library method that threw it, which groups findings
 */
public record FailureCause(String reason, String site) {
  private static final int MAX_REASON_LENGTH = 500;
  private static final int MAX_CAUSE_DEPTH = 20;

  static FailureCause describeException(Throwable exception, LoadedTarget target) {
    Throwable root = exception;
    for (int depth = 0; root.getCause() != null && depth < MAX_CAUSE_DEPTH; depth++) {
      root = root.getCause();
    }
    Optional<StackTraceElement> frame =
        Arrays.stream(root.getStackTrace())
            .filter(element -> target.isLibraryClass(element.getClassName()))
            .findFirst();
    String reason = root.toString();
    return new FailureCause(
        reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH))
            + frame.map(element -> " at " + formatFrame(element)).orElse(""),
        root.getClass().getSimpleName()
            + frame.map(element -> " in " + formatMethod(element)).orElse(""));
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
