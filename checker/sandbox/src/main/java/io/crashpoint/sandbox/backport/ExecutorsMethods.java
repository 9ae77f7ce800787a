package io.crashpoint.sandbox.backport;

import io.crashpoint.sandbox.concurrent.SimulatedThread;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/** The additions of Java 21 to {@link Executors}. */
final class ExecutorsMethods {
  private ExecutorsMethods() {}

  public static ExecutorService newThreadPerTaskExecutor(ThreadFactory factory) {
    return new ThreadPerTaskExecutor(Objects.requireNonNull(factory));
  }

  public static ExecutorService newVirtualThreadPerTaskExecutor() {
    return newThreadPerTaskExecutor((ThreadFactory) SimulatedThread.ofVirtual().factory());
  }
}
