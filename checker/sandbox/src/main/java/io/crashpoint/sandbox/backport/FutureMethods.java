package io.crashpoint.sandbox.backport;

import io.crashpoint.sandbox.concurrent.FutureState;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The additions of Java 19 to {@link Future}. */
interface FutureMethods<V> extends Future<V> {
  default FutureState state() {
    if (!isDone()) {
      return FutureState.RUNNING;
    } else if (isCancelled()) {
      return FutureState.CANCELLED;
    }
    try {
      getUninterruptibly();
      return FutureState.SUCCESS;
    } catch (ExecutionException exception) {
      return FutureState.FAILED;
    }
  }

  default V resultNow() {
    requireOutcome();
    try {
      return getUninterruptibly();
    } catch (ExecutionException exception) {
      throw new IllegalStateException("Task completed with exception", exception.getCause());
    }
  }

  default @Nullable Throwable exceptionNow() {
    requireOutcome();
    try {
      getUninterruptibly();
    } catch (ExecutionException exception) {
      return exception.getCause();
    }
    throw new IllegalStateException("Task completed with a result");
  }

  private void requireOutcome() {
    if (!isDone() || isCancelled()) {
      throw new IllegalStateException(isDone() ? "Task was cancelled" : "Task has not completed");
    }
  }

  private V getUninterruptibly() throws ExecutionException {
    try {
      return get();
    } catch (InterruptedException exception) {
      try {
        return getUninterruptibly();
      } finally {
        Thread.currentThread().interrupt();
      }
    }
  }
}
