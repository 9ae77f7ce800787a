package io.crashpoint.simulator.fake;

import java.util.concurrent.atomic.AtomicLong;

/** Stands for a dependency, whose static fields all nodes and runs share. */
public final class SharedCounts {
  private static final AtomicLong ATOMIC_COUNT = new AtomicLong();
  private static long count;

  private SharedCounts() {}

  public static boolean incrementField() {
    return ++count > 0;
  }

  public static long readAtomic() {
    return ATOMIC_COUNT.get();
  }

  public static boolean incrementAtomic() {
    return ATOMIC_COUNT.incrementAndGet() > 0;
  }

  public static AtomicLong getCounter() {
    return ATOMIC_COUNT;
  }
}
