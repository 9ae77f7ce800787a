package io.crashpoint.sandbox.runtime;

import io.crashpoint.target.workload.WorkloadState;
import java.util.List;

/** Lets the run decide whether {@code assert} statements execute, and reports those that fail. */
public final class AssertionCalls {
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private AssertionCalls() {}

  /**
   * The run's setting also applies outside its nodes, as in a workload's client. A shared static
   * initializer has its own state, without assertions, so that it is the same for every run.
   */
  public static boolean isDisabled() {
    return !Sandbox.getCurrent().getRunState().assertionsEnabled;
  }

  /** Stops the node before {@code error} is thrown, since a handler or a future could hide it. */
  public static void reportFailure(AssertionError error) {
    SandboxedProcess environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null && !isInInvariantCheck()) {
      environment.reportFailure(error);
    }
  }

  /**
   * Returns whether the checker has called {@link WorkloadState#checkInvariants}. It reports the
   * error as a broken invariant, which unlike a stop no injected fault excuses.
   */
  private static boolean isInInvariantCheck() {
    List<StackWalker.StackFrame> frames = STACK_WALKER.walk(stream -> stream.toList());
    for (int index = 0; index + 1 < frames.size(); index++) {
      StackWalker.StackFrame frame = frames.get(index);
      if (frame.getMethodName().equals("checkInvariants")
          && WorkloadState.class.isAssignableFrom(frame.getDeclaringClass())
          && frames.get(index + 1).getDeclaringClass().getClassLoader()
              == AssertionCalls.class.getClassLoader()) {
        return true;
      }
    }
    return false;
  }
}
