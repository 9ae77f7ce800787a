package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class WatchedTaskTest {
  private static <T> WatchedTask<T> startTask(Supplier<T> body) {
    WatchedTask<T> task = new WatchedTask<>(() -> "the task", body);
    WatchedTask.createThread(task).start();
    return task;
  }

  @Test
  void passesOnResultsExceptionsAndErrors() {
    assertThat(WatchedTask.callWatched("the task", () -> 7)).isEqualTo(7);
    assertThatThrownBy(() -> WatchedTask.callWatched("the task", () -> Integer.parseInt("x")))
        .isInstanceOf(NumberFormatException.class);
    OutOfMemoryError error = new OutOfMemoryError();
    assertThatThrownBy(
            () ->
                WatchedTask.callWatched(
                    "the task",
                    () -> {
                      throw error;
                    }))
        .isSameAs(error);
  }

  @Test
  void waitContinuesAfterATransientOutOfMemoryError() throws Exception {
    CompletableFuture<Integer> result = new CompletableFuture<>();
    WatchedTask<Integer> task = startTask(result::join);

    boolean isDone =
        task.waitWhile(
            () -> {
              if (result.complete(7)) {
                throw new OutOfMemoryError();
              }
              return true;
            });

    assertThat(isDone).isTrue();
    assertThat(task.get()).isEqualTo(7);
  }

  @Test
  void waitRethrowsAPersistentOutOfMemoryError() {
    WatchedTask<Integer> unstartedTask = new WatchedTask<>(() -> "the task", () -> 7);
    OutOfMemoryError error = new OutOfMemoryError();

    assertThatThrownBy(
            () ->
                unstartedTask.waitWhile(
                    () -> {
                      throw error;
                    }))
        .isSameAs(error);
  }

  @Test
  void aWaitForALockThatARunningThreadHoldsIsNotBlocked() throws Exception {
    Object lock = new Object();
    CompletableFuture<Thread> started = new CompletableFuture<>();
    WatchedTask<Integer> task;
    synchronized (lock) {
      task =
          startTask(
              () -> {
                started.complete(Thread.currentThread());
                synchronized (lock) {
                  return 7;
                }
              });
      while (started.join().getState() != Thread.State.BLOCKED) {
        Thread.onSpinWait();
      }
      assertThat(task.isBlocked()).isFalse();
      assertThat(task.waitWhile(task::isBlocked)).isFalse();
    }
    assertThat(task.get()).isEqualTo(7);
  }

  @Test
  void aWaitWithNoOwnerIsBlockedUntilItEnds() throws Exception {
    CompletableFuture<Thread> started = new CompletableFuture<>();
    CompletableFuture<Integer> result = new CompletableFuture<>();
    WatchedTask<Integer> task =
        startTask(
            () -> {
              started.complete(Thread.currentThread());
              return result.join();
            });
    while (started.join().getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
    assertThat(task.isBlocked()).isTrue();
    result.complete(7);
    assertThat(task.get()).isEqualTo(7);
    assertThat(task.isBlocked()).isFalse();
  }
}
