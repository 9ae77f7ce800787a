package io.crashpoint.fleet.worker;

import java.io.IOException;

/** A failure that this worker's machine or network has caused, and that another would not have. */
final class WorkerFaultException extends IOException {
  private static final long serialVersionUID = 1;

  WorkerFaultException(String message) {
    super(message);
  }
}
