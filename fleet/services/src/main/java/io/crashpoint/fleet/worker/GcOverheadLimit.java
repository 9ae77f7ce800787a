package io.crashpoint.fleet.worker;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Ends an executor whose heap stays full. The serial collector has no overhead limit: it collected
 * such a heap for eight minutes without an {@link OutOfMemoryError}.
 */
final class GcOverheadLimit {
  private static final String FULL_COLLECTOR_NAME = "MarkSweepCompact";
  private static final long WINDOW_SECONDS = 30;
  private static final int MAX_PAUSE_PERCENT = 80;

  /** One collection may span a pause of the whole process. */
  private static final int MIN_COLLECTION_COUNT = 5;

  private long previousMillis;
  private long previousPauseMillis;
  private long previousCollectionCount;

  /** Does nothing with another collector. */
  @SuppressWarnings("FutureReturnValueIgnored") // The check lasts as long as the process.
  static void startChecks() {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      if (collector.getName().equals(FULL_COLLECTOR_NAME)) {
        GcOverheadLimit limit = new GcOverheadLimit();
        Executors.newSingleThreadScheduledExecutor()
            .scheduleWithFixedDelay(
                () -> limit.checkCollector(collector),
                WINDOW_SECONDS,
                WINDOW_SECONDS,
                TimeUnit.SECONDS);
      }
    }
  }

  private void checkCollector(GarbageCollectorMXBean collector) {
    if (finishWindow(
        ManagementFactory.getRuntimeMXBean().getUptime(),
        collector.getCollectionTime(),
        collector.getCollectionCount())) {
      System.err.println("the executor JVM ends, since its heap stays full after each collection");
      Runtime.getRuntime().halt(ExecutorProcess.OUT_OF_MEMORY_STATUS);
    }
  }

  /** Takes the totals since the JVM's start, and returns whether the window exceeds the limit. */
  boolean finishWindow(long uptimeMillis, long pauseMillis, long collectionCount) {
    boolean isExceeded =
        collectionCount - previousCollectionCount >= MIN_COLLECTION_COUNT
            && 100 * (pauseMillis - previousPauseMillis)
                > MAX_PAUSE_PERCENT * (uptimeMillis - previousMillis);
    previousMillis = uptimeMillis;
    previousPauseMillis = pauseMillis;
    previousCollectionCount = collectionCount;
    return isExceeded;
  }
}
