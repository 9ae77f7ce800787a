package io.crashpoint.sandbox.backport;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;

/** The additions of Java 19 to {@link ForkJoinPool}. */
abstract class ForkJoinPoolMethods extends ForkJoinPool implements ExecutorServiceMethods {
  @Override
  public void close() {
    if (!equals(commonPool())) {
      ExecutorServiceMethods.super.close();
    }
  }

  public <T> ForkJoinTask<T> lazySubmit(ForkJoinTask<T> task) {
    return submit(task);
  }
}
