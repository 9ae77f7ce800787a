package io.crashpoint.sandbox.backport;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/** The additions of Java 19 to {@link ExecutorService}. */
interface ExecutorServiceMethods extends ExecutorService, AutoCloseable {
  @Override
  default void close() {
    boolean wasInterrupted = false;
    boolean hasTerminated = isTerminated();
    if (!hasTerminated) {
      shutdown();
    }
    while (!hasTerminated) {
      try {
        hasTerminated = awaitTermination(1, TimeUnit.DAYS);
      } catch (InterruptedException exception) {
        if (!wasInterrupted) {
          shutdownNow();
        }
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
