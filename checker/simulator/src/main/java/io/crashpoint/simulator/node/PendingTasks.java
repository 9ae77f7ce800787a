package io.crashpoint.simulator.node;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A first-in, first-out ring of tasks and their earliest start times. Adding one allocates nothing.
 */
final class PendingTasks {
  private long[] earliestMicros = new long[8];
  private @Nullable Runnable[] tasks = new Runnable[8];
  private int head;
  private int size;

  void addTask(long timeMicros, Runnable task) {
    if (size == tasks.length) {
      doubleCapacity();
    }
    int index = (head + size++) & (tasks.length - 1);
    earliestMicros[index] = timeMicros;
    tasks[index] = task;
  }

  private void doubleCapacity() {
    long[] newTimes = new long[2 * size];
    @Nullable Runnable[] newTasks = new Runnable[2 * size];
    for (int index = 0; index < size; index++) {
      newTimes[index] = earliestMicros[(head + index) % size];
      newTasks[index] = tasks[(head + index) % size];
    }
    earliestMicros = newTimes;
    tasks = newTasks;
    head = 0;
  }

  /** Returns the earliest start time of the first task, which must exist. */
  long getFirstMicros() {
    return earliestMicros[head];
  }

  Runnable removeFirst() {
    Runnable task = Objects.requireNonNull(tasks[head]);
    tasks[head] = null;
    head = (head + 1) & (tasks.length - 1);
    size--;
    return task;
  }

  int getSize() {
    return size;
  }
}
