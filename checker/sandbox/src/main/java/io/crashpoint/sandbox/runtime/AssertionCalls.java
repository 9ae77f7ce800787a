package io.crashpoint.sandbox.runtime;

/** Lets the run decide whether {@code assert} statements execute, and reports those that fail. */
public final class AssertionCalls {
  private AssertionCalls() {}

  /** Returns true outside a node, so that a shared static initializer is the same for every run. */
  public static boolean isDisabled() {
    Sandbox sandbox = Sandbox.getCurrent();
    return sandbox.getEnvironment() == null || !sandbox.getRunState().assertionsEnabled;
  }

  /** Stops the node before {@code error} is thrown, since a handler or a future could hide it. */
  public static void reportFailure(AssertionError error) {
    SandboxedProcess environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      environment.reportFailure(error);
    }
  }
}
