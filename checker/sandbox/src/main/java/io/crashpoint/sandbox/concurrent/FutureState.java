package io.crashpoint.sandbox.concurrent;

/** Replaces {@code Future.State}. */
public enum FutureState {
  RUNNING,
  SUCCESS,
  FAILED,
  CANCELLED
}
