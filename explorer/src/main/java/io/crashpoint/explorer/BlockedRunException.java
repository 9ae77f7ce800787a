package io.crashpoint.explorer;

/** A run waits for another thread, or does not end. The message holds its stack. */
public final class BlockedRunException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  BlockedRunException(String message) {
    super(message);
  }
}
