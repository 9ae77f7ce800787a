package io.crashpoint.campaign;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs independent simulations on a bounded number of threads. */
final class Parallel {
  interface Task<T, R> {
    R computeResult(T element) throws IOException, InterruptedException;
  }

  private Parallel() {}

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
