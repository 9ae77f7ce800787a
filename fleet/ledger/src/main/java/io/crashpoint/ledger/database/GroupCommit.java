package io.crashpoint.ledger.database;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits the values of concurrent callers together, one transaction at a time. So the commit rate
 * does not bound the values, and other transactions wait for at most one of these.
 */
public final class GroupCommit<T> {
  private static final class Entry<T> {
    final T value;
    final int byteCount;
    boolean taken;
    boolean ended;
    @Nullable Exception failure;

    Entry(T value, int byteCount) {
      this.value = value;
      this.byteCount = byteCount;
    }
  }

  private final Consumer<List<T>> committer;
  private final int maxGroupBytes;
  private final Queue<Entry<T>> queue = new ArrayDeque<>();
  private boolean committing;

  /** {@code committer} gets one value, or several of at most {@code maxGroupBytes} in all. */
  public GroupCommit(Consumer<List<T>> committer, int maxGroupBytes) {
    this.committer = committer;
    this.maxGroupBytes = maxGroupBytes;
  }

  /** Returns once {@code value} is committed; otherwise throws {@link LedgerException}. */
  public void commitValue(T value, int byteCount) {
    Entry<T> entry = new Entry<>(value, byteCount);
    List<Entry<T>> group = waitForGroup(entry);
    if (group.isEmpty()) {
      if (entry.failure != null) {
        throw new LedgerException("this coordinator", entry.failure);
      }
      return;
    }
    try {
      committer.accept(group.stream().map(member -> member.value).toList());
      endGroup(group, null);
    } catch (RuntimeException | Error failure) {
      endGroup(group, new ExecutionException("a shared transaction failed", failure));
      throw failure;
    }
  }

  /** Returns the group that starts with {@code entry}, or none if another group has held it. */
  private synchronized List<Entry<T>> waitForGroup(Entry<T> entry) {
    long deadlineNanos =
        System.nanoTime() + TimeUnit.SECONDS.toNanos(ThrottledDatabase.QUEUE_TIMEOUT_SECONDS);
    queue.add(entry);
    try {
      while (!entry.ended && (committing || queue.peek() != entry)) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (entry.taken) {
          wait();
        } else if (remainingNanos > 0) {
          TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        } else {
          throw abandonEntry(entry);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw abandonEntry(entry);
    }
    return entry.ended ? List.of() : takeGroup();
  }

  private LedgerException abandonEntry(Entry<T> entry) {
    queue.remove(entry);
    notifyAll();
    return ThrottledDatabase.createOverloadException();
  }

  private List<Entry<T>> takeGroup() {
    List<Entry<T>> group = new ArrayList<>();
    long byteCount = 0;
    do {
      Entry<T> member = queue.remove();
      member.taken = true;
      group.add(member);
      byteCount += member.byteCount;
    } while (!queue.isEmpty() && byteCount + queue.element().byteCount <= maxGroupBytes);
    committing = true;
    return group;
  }

  private synchronized void endGroup(List<Entry<T>> group, @Nullable Exception failure) {
    for (Entry<T> member : group) {
      member.ended = true;
      member.failure = failure;
    }
    committing = false;
    notifyAll();
  }
}
