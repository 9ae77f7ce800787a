package io.crashpoint.target;

/** Receives the outcome of a client operation, at most once. */
public interface OperationCallback {
  void onSuccess(long index);

  /** The operation was refused, or its outcome is unknown. */
  void onFailure();
}
