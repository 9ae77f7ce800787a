package io.crashpoint.fleet.protocol;

import java.io.IOException;

/** A proxy has refused an exchange for its size. A smaller one may succeed. */
public final class RequestTooLargeException extends IOException {
  private static final long serialVersionUID = 1;

  RequestTooLargeException(String message) {
    super(message);
  }
}
