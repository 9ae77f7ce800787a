package io.crashpoint.sandbox.threads;

import java.util.Set;

/** Recognizes loops over data in the JDK and in dependencies, which have no iteration counters. */
final class BulkOperations {
  private static final Set<String> BULK_METHOD_NAMES =
      Set.of("removeIf", "replaceAll", "setAll", "sort");

  private BulkOperations() {}

  /** Returns whether a bulk operation is on the stack of the running simulated thread. */
  static boolean isInCallback() {
    // Below runCurrentBody, a continuation has the frames of the checker.
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(frame -> !frame.getMethodName().equals("runCurrentBody"))
                    .anyMatch(BulkOperations::isBulkOperation));
  }

  /** Accepts only public entry points, which are equal on every JDK. */
  private static boolean isBulkOperation(StackWalker.StackFrame frame) {
    String methodName = frame.getMethodName();
    return frame.getClassName().startsWith("java.util.stream.")
        || (methodName.startsWith("forEach") && methodName.indexOf('$') < 0)
        || BULK_METHOD_NAMES.contains(methodName)
        || (frame.getClassName().equals("java.util.Collections")
            && (methodName.equals("min") || methodName.equals("max")));
  }
}
