package io.crashpoint.campaign;

import io.crashpoint.explorer.WatchedTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/** Runs independent simulations on a bounded number of threads. */
final class Parallel {
  interface Task<T, R> {
    R computeResult(T element) throws IOException, InterruptedException;
  }

  private Parallel() {}

  /**
   * Returns the {@code elements} that satisfy {@code condition}; {@code description} names a task
   * that blocks.
   */
  static <T> List<T> filterElements(
      List<T> elements, int threadCount, String description, Predicate<T> condition)
      throws InterruptedException {
    List<Future<Boolean>> futures =
        mapElements(
            elements,
            threadCount,
            element -> WatchedTask.callWatched(description, () -> condition.test(element)));
    List<T> selected = new ArrayList<>();
    for (int index = 0; index < elements.size(); index++) {
      try {
        if (futures.get(index).get()) {
          selected.add(elements.get(index));
        }
      } catch (ExecutionException exception) {
        throw new IllegalStateException(
            description + " failed with " + exception.getCause(), exception);
      }
    }
    return selected;
  }

  /** Returns the completed futures of {@code task} for {@code elements}, in their order. */
  static <T, R> List<Future<R>> mapElements(List<T> elements, int threadCount, Task<T, R> task)
      throws InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(threadCount);
    try {
      return pool.invokeAll(
          elements.stream()
              .<Callable<R>>map(element -> () -> task.computeResult(element))
              .toList());
    } finally {
      pool.shutdown();
    }
  }
}
