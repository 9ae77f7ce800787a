package io.crashpoint.sandbox.threads;

import java.util.regex.Pattern;

/** Recognizes loops over data in the JDK and in dependencies, which have no iteration counters. */
final class BulkOperations {
  /** Matches {@code class.method}. It names public entry points, which are equal on every JDK. */
  private static final Pattern BULK_METHODS =
      Pattern.compile(
          "java\\.util\\.stream\\..*|.*\\.(forEach\\w*|removeIf|replaceAll|setAll|sort)"
              + "|java\\.util\\.Collections\\.(min|max)");

  private BulkOperations() {}

  /** Returns whether a bulk operation is on the stack of the running simulated thread. */
  static boolean isInCallback() {
    // Below runCurrentBody, a continuation has the frames of the checker.
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(frame -> !frame.getMethodName().equals("runCurrentBody"))
                    .map(frame -> frame.getClassName() + '.' + frame.getMethodName())
                    .anyMatch(BULK_METHODS.asMatchPredicate()));
  }
}
