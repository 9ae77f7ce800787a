package io.crashpoint.sandbox.backport;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Starts a new thread for each task. */
final class ThreadPerTaskExecutor extends AbstractExecutorService {
  private final ThreadFactory factory;
  private final Set<Thread> threads = new LinkedHashSet<>();
  private final CountDownLatch termination = new CountDownLatch(1);
  private boolean isShutdown;

  ThreadPerTaskExecutor(ThreadFactory factory) {
    this.factory = factory;
  }

  // Only the library's code is preempted, so no lock is needed between calls of the library.
  @Override
  public void execute(Runnable task) {
    Objects.requireNonNull(task);
    Thread thread = isShutdown ? null : factory.newThread(() -> runTask(task));
    if (thread == null || isShutdown) {
      throw new RejectedExecutionException();
    }
    threads.add(thread);
    thread.start();
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } finally {
      threads.remove(Thread.currentThread());
      checkTermination();
    }
  }

  private void checkTermination() {
    if (isShutdown && threads.isEmpty()) {
      termination.countDown();
    }
  }

  @Override
  public void shutdown() {
    isShutdown = true;
    checkTermination();
  }

  @Override
  public List<Runnable> shutdownNow() {
    shutdown();
    List.copyOf(threads).forEach(Thread::interrupt);
    return List.of();
  }

  @Override
  public boolean isShutdown() {
    return isShutdown;
  }

  @Override
  public boolean isTerminated() {
    return termination.getCount() == 0;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }
}
