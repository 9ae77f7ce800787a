package io.crashpoint.target.client;

/** Thrown by a {@link TargetClient} if the server promises that the operation has no effect. */
public final class RefusedException extends Exception {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message);
  }
}
