package io.crashpoint.campaign.task;

import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Requests a garbage collection when direct buffers, such as a library's mapped files, have grown.
 * They fill no heap, so the JVM would keep the dead ones until they are as large as the heap.
 * -XX:MaxDirectMemorySize would do the same, but fail a run whose live buffers exceed it.
 */
final class DirectMemoryCollector implements AutoCloseable {
  /** A short campaign ends before it pays for loading the management classes. */
  private static final long FIRST_DELAY_MILLIS = 3_000;

  private static final long INTERVAL_MILLIS = 100;

  private final long minGrowthBytes;
  private long lowestBytes;
  private volatile boolean closed;

  /** Lets the buffers grow by {@code minGrowthBytes}, or to twice the live ones if that is more. */
  DirectMemoryCollector(long minGrowthBytes) {
    this.minGrowthBytes = minGrowthBytes;
  }

  static DirectMemoryCollector startCollector() {
    DirectMemoryCollector collector =
        new DirectMemoryCollector(Runtime.getRuntime().maxMemory() / 6);
    collector.scheduleCheck(FIRST_DELAY_MILLIS);
    return collector;
  }

  private void scheduleCheck(long delayMillis) {
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (!closed) {
                checkBuffers();
                scheduleCheck(INTERVAL_MILLIS);
              }
            });
  }

  /**
   * Another thread frees the dead buffers after a collection, so a later call sees the live size.
   */
  void checkBuffers() {
    long usedBytes = getUsedBytes();
    lowestBytes = Math.min(lowestBytes, usedBytes);
    if (usedBytes - lowestBytes > Math.max(minGrowthBytes, lowestBytes)) {
      lowestBytes = usedBytes;
      System.gc();
    }
  }

  private static long getUsedBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .filter(pool -> pool.getName().equals("direct"))
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }

  @Override
  public void close() {
    closed = true;
  }
}
