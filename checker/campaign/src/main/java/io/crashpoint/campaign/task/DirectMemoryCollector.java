package io.crashpoint.campaign.task;

import io.crashpoint.task.NativeHeap;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Requests a garbage collection when direct buffers, such as a library's mapped files, have grown.
 * They fill no heap, so the JVM would keep the dead ones until they are as large as the heap.
 * -XX:MaxDirectMemorySize would do the same, but fail a run whose live buffers exceed it.
 *
 * <p>It also trims the native heap, since freed buffers stay resident until then.
 */
final class DirectMemoryCollector implements AutoCloseable {
  /** A short campaign ends before it pays for loading the management classes. */
  private static final long FIRST_DELAY_MILLIS = 3_000;

  private static final long INTERVAL_MILLIS = 100;

  private final long minGrowthBytes;
  private final Runnable trimAction;
  private long lowestBytes;
  private long previousBytes;

  /** The sum of the decreases of the buffers' size since the last trim. */
  private long freedBytes;

  private volatile boolean closed;

  /** Lets the buffers grow by {@code minGrowthBytes}, or to twice the live ones if that is more. */
  DirectMemoryCollector(long minGrowthBytes, Runnable trimAction) {
    this.minGrowthBytes = minGrowthBytes;
    this.trimAction = trimAction;
  }

  static DirectMemoryCollector startCollector() {
    DirectMemoryCollector collector =
        new DirectMemoryCollector(Runtime.getRuntime().maxMemory() / 6, NativeHeap::trimHeap);
    collector.scheduleCheck(FIRST_DELAY_MILLIS);
    return collector;
  }

  private void scheduleCheck(long delayMillis) {
    CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(
            () -> {
              if (!closed) {
                checkBuffers(getUsedBytes());
                scheduleCheck(INTERVAL_MILLIS);
              }
            });
  }

  /**
   * Another thread frees the dead buffers after a collection, so a later call sees the live size.
   */
  void checkBuffers(long usedBytes) {
    freedBytes += Math.max(0, previousBytes - usedBytes);
    previousBytes = usedBytes;
    if (freedBytes > minGrowthBytes) {
      freedBytes = 0;
      trimAction.run();
    }
    lowestBytes = Math.min(lowestBytes, usedBytes);
    if (usedBytes - lowestBytes > Math.max(minGrowthBytes, lowestBytes)) {
      lowestBytes = usedBytes;
      System.gc();
    }
  }

  static long getUsedBytes() {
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
