package io.crashpoint.cli;

import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/**
 * Halts the JVM when an {@link OutOfMemoryError} ends a thread, since other threads may wait for
 * that thread indefinitely. The message and the halt need no free heap.
 */
final class OutOfMemoryHandler implements Thread.UncaughtExceptionHandler {
  // Resolving a class can allocate, so these fields resolve the classes in advance.
  private final Class<OutOfMemoryError> fatalType = OutOfMemoryError.class;
  private final Runtime runtime = Runtime.getRuntime();
  private final PrintStream errorOutput = System.err;
  private final byte[] message =
      ("error: out of memory in a heap of "
              + (runtime.maxMemory() >> 20)
              + " MiB; raise -Xmx in JAVA_OPTS, or use fewer threads\n")
          .getBytes(StandardCharsets.UTF_8);

  OutOfMemoryHandler() {
    // These calls resolve PrintStream and initialize the JDK's shutdown classes.
    errorOutput.write(message, 0, 0);
    runtime.removeShutdownHook(Thread.currentThread());
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    boolean isFatal = fatalType.isInstance(failure) || fatalType.isInstance(failure.getCause());
    try {
      if (isFatal) {
        errorOutput.write(message, 0, message.length);
      }
      errorOutput.print("Exception in thread \"" + thread.getName() + "\" ");
      failure.printStackTrace(errorOutput);
    } finally {
      if (isFatal) {
        runtime.halt(ExitStatus.UNDECIDED);
      }
    }
  }
}
