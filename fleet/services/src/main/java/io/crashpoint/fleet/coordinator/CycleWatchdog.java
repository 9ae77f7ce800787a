package io.crashpoint.fleet.coordinator;

import java.util.concurrent.CountDownLatch;
import java.util.function.LongSupplier;

/**
 * Notices a cycle that neither commits nor fails. It may hold the ledger's lock, so only the end of
 * its process lets another coordinator continue. Checks are counted instead of time, so that a
 * pause of the process is no hang.
 */
final class CycleWatchdog {
  /** With one check a second, this exceeds every timeout of a database. */
  static final int MAX_CHECK_COUNT = 60;

  private final LongSupplier endedCycleCount;
  private final CountDownLatch hang = new CountDownLatch(1);
  private long lastCycleCount = -1;
  private int checkCount;

  CycleWatchdog(LongSupplier endedCycleCount) {
    this.endedCycleCount = endedCycleCount;
  }

  void checkCycle() {
    long cycleCount = endedCycleCount.getAsLong();
    checkCount = cycleCount == lastCycleCount ? checkCount + 1 : 0;
    lastCycleCount = cycleCount;
    if (checkCount >= MAX_CHECK_COUNT) {
      hang.countDown();
    }
  }

  void waitUntilCycleHangs() throws InterruptedException {
    hang.await();
  }
}
