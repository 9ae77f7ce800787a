package io.crashpoint.fleet.protocol;

/** The ledger lacks what a request names. */
public final class NotFoundException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  NotFoundException(String message) {
    super(message);
  }
}
