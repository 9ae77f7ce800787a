package io.crashpoint.sandbox.runtime;

import io.crashpoint.target.NodeEnvironment;

/** Replaces the calls that inspect or end the process. */
public final class ProcessCalls {
  private static final int PROCESSOR_COUNT = 4;

  private ProcessCalls() {}

  @Replaces(Runtime.class)
  public static int availableProcessors(Runtime runtime) {
    return PROCESSOR_COUNT;
  }

  /** Stops the node instead of the checker. */
  @Replaces(System.class)
  public static void exit(int status) {
    Error error = new Error("the library called exit(" + status + ")");
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      environment.getObserver().reportFailure(error);
    }
    throw error;
  }

  @Replaces(Runtime.class)
  public static void exit(Runtime runtime, int status) {
    exit(status);
  }

  @Replaces(Runtime.class)
  public static void halt(Runtime runtime, int status) {
    exit(status);
  }
}
