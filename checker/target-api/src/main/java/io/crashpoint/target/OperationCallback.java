package io.crashpoint.target;

import java.util.concurrent.CompletionStage;

/** Receives the outcome of a client operation, at most once. */
public interface OperationCallback {
  /** The operation succeeded; for a command, {@code index} is its entry's index. */
  void onSuccess(long index);

  /**
   * A read succeeded, and the library has returned {@code result}, which {@link
   * KeyValueStateMachine#executeQuery} computed. It replaces {@link #onSuccess}.
   */
  default void onQueryResult(byte[] result) {
    onSuccess(0);
  }

  /** The operation was refused, or its outcome is unknown. */
  void onFailure();

  /** The operation failed, and the library promises that it has no effect, so a retry is safe. */
  default void onRefusal() {
    onFailure();
  }

  /** Reports the outcome of {@code index} when that stage completes. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach this callback.
  default void reportOutcome(CompletionStage<Long> index) {
    index.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            onSuccess(value);
          } else {
            onFailure();
          }
        });
  }

  /** Reports the outcome of a read when {@code result} completes. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach this callback.
  default void reportQueryOutcome(CompletionStage<byte[]> result) {
    result.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            onQueryResult(value);
          } else {
            onFailure();
          }
        });
  }
}
