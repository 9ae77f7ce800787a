package io.crashpoint.simulator.application;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * The clients' latest queries, which one state executes too, and again after each restore.
 *
 * <p>Clients mostly query the leader, which seldom restores a snapshot. Without these, a cache or a
 * derived index that a restore leaves stale would show only after two changes of the leader.
 */
final class RepeatedQueries {
  private static final int MAX_PENDING_COUNT = 4;
  private static final int MAX_EXECUTED_COUNT = 8;

  /** A query may name what an earlier state lacks, so it waits for {@code minimumIndex}. */
  private record PendingQuery(Bytes query, long minimumIndex) {}

  private final Deque<PendingQuery> pending = new ArrayDeque<>();
  private final Deque<Bytes> executed = new ArrayDeque<>();

  void addQuery(Bytes query, long minimumIndex) {
    addBounded(pending, new PendingQuery(query, minimumIndex), MAX_PENDING_COUNT);
  }

  /** Returns the queries that a state at {@code index} must execute now. */
  List<Bytes> takeDueQueries(long index, boolean isRestored) {
    List<Bytes> due = new ArrayList<>(isRestored ? executed : List.of());
    for (Iterator<PendingQuery> queries = pending.iterator(); queries.hasNext(); ) {
      PendingQuery next = queries.next();
      if (next.minimumIndex() <= index) {
        queries.remove();
        due.add(next.query());
        addBounded(executed, next.query(), MAX_EXECUTED_COUNT);
      }
    }
    return due;
  }

  private static <T> void addBounded(Deque<T> queue, T element, int maxCount) {
    queue.addLast(element);
    if (queue.size() > maxCount) {
      queue.removeFirst();
    }
  }
}
