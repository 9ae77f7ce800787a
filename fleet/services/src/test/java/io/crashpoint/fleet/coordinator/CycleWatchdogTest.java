package io.crashpoint.fleet.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class CycleWatchdogTest {
  @Test
  void reportsOnlyCycleThatLastsForAllChecks() throws Exception {
    AtomicLong endedCycleCount = new AtomicLong();
    CycleWatchdog watchdog = new CycleWatchdog(endedCycleCount::get);
    FutureTask<Boolean> hang =
        new FutureTask<>(
            () -> {
              watchdog.waitUntilCycleHangs();
              return true;
            });
    new Thread(hang).start();
    for (int cycle = 0; cycle < 3; cycle++) {
      endedCycleCount.incrementAndGet();
      for (int check = 0; check < CycleWatchdog.MAX_CHECK_COUNT; check++) {
        watchdog.checkCycle();
      }
    }
    assertThatThrownBy(() -> hang.get(100, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);

    watchdog.checkCycle();
    hang.get(1, TimeUnit.MINUTES);
  }
}
