package io.crashpoint.sandbox.tcp;

/** Sees the bytes at one end of a connection between two hosts, on the calling thread. */
public interface StreamObserver {
  void observeWrite(byte[] bytes);

  /** {@code writer} is the observer of the other end. */
  void observeRead(byte[] bytes, StreamObserver writer);
}
