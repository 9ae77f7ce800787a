package io.crashpoint.sandbox.runtime;

/** Ends a task that called something the simulator cannot control. */
public final class EscapeError extends Error {
  private static final long serialVersionUID = 1;

  EscapeError(String message) {
    super(message);
  }
}
