package io.crashpoint.simulator.fake;

import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Programs that fail only if the simulation slows down one of their loops. */
public final class SlowedLibrary {
  private SlowedLibrary() {}

  /** Stands for a race that any change of timing hides. Its busy wait has preemption points. */
  public static void failIfWaitIsSlow() {
    long deadlineNanos = System.nanoTime() + 300_000_000L;
    AtomicLong pollCount = new AtomicLong();
    while (System.nanoTime() < deadlineNanos) {
      pollCount.incrementAndGet();
    }
    if (pollCount.get() < 100_000) {
      throw new IllegalStateException("the state is invalid after " + pollCount + " polls");
    }
  }

  /** Fails 20 s after the end of a loop that it has awaited with a timeout. */
  public static void reportTimeoutLate() throws InterruptedException {
    Thread scan = new Thread(() -> countDownInCallee(2_000_000));
    scan.start();
    scan.join(200);
    if (scan.isAlive()) {
      scan.join();
      Thread.sleep(20_000);
      throw new IllegalStateException("the scan timed out");
    }
  }

  /** Fails at the same time, whatever the speed of its loop. */
  public static void failLongAfterLoop() throws InterruptedException {
    new Thread(() -> countDownInCallee(2_000_000)).start();
    Thread.sleep(20_000);
    throw new IllegalStateException("the state is invalid");
  }

  /** Stands for a race long after a loop. A hash of the time makes one execution in eight fail. */
  public static void failByChanceAfterLoop() throws InterruptedException {
    Thread.sleep(new Random().nextInt(500));
    countDownInCallee(2_000_000);
    Thread.sleep(20_000);
    if (new SplittableRandom(System.nanoTime()).nextInt(8) == 0) {
      throw new IllegalStateException("the state is invalid");
    }
  }

  private static void countDownInCallee(int count) {
    AtomicLong remainingCount = new AtomicLong(count);
    BooleanSupplier cursor = () -> remainingCount.decrementAndGet() > 0;
    while (cursor.getAsBoolean()) {}
  }
}
