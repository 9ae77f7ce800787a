package io.crashpoint.simulator.run;

import java.util.Arrays;

/**
 * Actions in an array sorted by due time, latest first. A new action is usually due soon, so adding
 * it moves few others; this is faster than a heap and allocates nothing.
 */
final class SortedActions {
  private long[] times = new long[64];

  /** A store into an array of {@link Runnable} would check the type at each move. */
  private Object[] actions = new Object[64];

  private int size;

  /** Adds {@code action} behind all that are due at or before {@code timeMicros}. */
  void addAction(long timeMicros, Runnable action) {
    if (size == times.length) {
      times = Arrays.copyOf(times, 2 * size);
      actions = Arrays.copyOf(actions, 2 * size);
    }
    int index = size++;
    for (; index > 0 && times[index - 1] <= timeMicros; index--) {
      times[index] = times[index - 1];
      actions[index] = actions[index - 1];
    }
    times[index] = timeMicros;
    actions[index] = action;
  }

  /** Returns the due time of the earliest action, or {@link Long#MAX_VALUE} if there is none. */
  long getEarliestMicros() {
    return size == 0 ? Long.MAX_VALUE : times[size - 1];
  }

  @SuppressWarnings("NullAway") // Elements at and above size are never read.
  Runnable removeEarliest() {
    Runnable action = (Runnable) actions[--size];
    actions[size] = null;
    return action;
  }

  int getSize() {
    return size;
  }
}
