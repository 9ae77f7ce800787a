package io.crashpoint.sandbox.threads;

/** Unwinds a thread whose node has ended. No handler of the target runs. */
final class KillSignal extends Error {
  private static final long serialVersionUID = 1;

  KillSignal() {
    super("the node has ended", null, false, false);
  }
}
