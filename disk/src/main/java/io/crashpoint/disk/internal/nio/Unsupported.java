package io.crashpoint.disk.internal.nio;

/** Refuses calls that the simulated disk does not model. */
final class Unsupported {
  private Unsupported() {}

  static UnsupportedOperationException createException(String callName) {
    return new UnsupportedOperationException("The simulated disk does not support " + callName);
  }
}
