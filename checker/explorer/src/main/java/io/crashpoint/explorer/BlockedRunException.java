package io.crashpoint.explorer;

/** A run waits for another thread, or does not end. The message holds its stack. */
public final class BlockedRunException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  private final boolean isInInitializer;

  BlockedRunException(String message, boolean isInInitializer) {
    super(message);
    this.isInInitializer = isInInitializer;
  }

  /** Returns whether the run is in a static initializer, for which later runs would wait. */
  public boolean isInInitializer() {
    return isInInitializer;
  }
}
