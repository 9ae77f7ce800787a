package io.crashpoint.simulator.fake;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/** Stands for a dependency, whose static fields all nodes and runs share. */
public final class SharedCounts {
  private static final AtomicLong ATOMIC_COUNT = new AtomicLong();
  private static final long[] COUNTS = new long[1];
  private static final SharedCounts INSTANCE = new SharedCounts();
  public static final Queue<Long> QUEUE = new ArrayDeque<>(List.of(0L));
  private static final long[][] ROWS = new long[150_000][1];
  private static long count;
  private long position;

  private SharedCounts() {}

  public static boolean incrementField() {
    return ++count > 0;
  }

  public static boolean incrementElement() {
    return ++COUNTS[0] > 0;
  }

  public static boolean incrementDistantElement() {
    return ++ROWS[ROWS.length - 1][0] > 0;
  }

  public static long readElement() {
    return COUNTS[0];
  }

  public static boolean advanceSingleton() {
    return INSTANCE.advancePosition();
  }

  private boolean advancePosition() {
    return ++position > 0;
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
