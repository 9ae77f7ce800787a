package io.crashpoint.model.linearizability;

import io.crashpoint.model.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A depth-first search, with memoization, for a sequential order of a history. A subclass gives the
 * sequential specification. A read takes effect as soon as it has started and the state matches.
 *
 * @param <S> an immutable state of the object, with {@code equals} and {@code hashCode}
 */
public abstract class OrderSearch<O extends TimedOperation, S> {
  /**
   * A prefix of an order: it holds the operations before {@code nextIndex}, except those whose
   * indexes are {@code pending}, which are the ones that may come next.
   */
  protected record Prefix<S>(int nextIndex, List<Integer> pending, S state) {}

  /** The history in the order of its requests. */
  protected final List<O> operations;

  protected OrderSearch(List<O> history) {
    operations =
        history.stream().sorted(Comparator.comparingLong(TimedOperation::startNanos)).toList();
  }

  /** Returns whether {@code operation} changes no state, and has its result in {@code state}. */
  protected abstract boolean isMatchingRead(O operation, S state);

  /** Returns the next state; null for a read, or if the operation cannot follow {@code state}. */
  protected abstract @Nullable S applyWrite(O operation, S state);

  /** Returns the pending operations to try next. An override may omit those that no order needs. */
  protected List<Integer> listCandidates(Prefix<S> prefix) {
    return prefix.pending();
  }

  /**
   * Returns the state after a write that the subclass keeps out of the history, and that has
   * started by {@code deadlineNanos}; null if none needs to be tried.
   */
  protected @Nullable S applyUnlistedWrite(Prefix<S> prefix, long deadlineNanos) {
    return null;
  }

  /** Returns whether {@code other} can always take effect just before {@code write}, unnoticed. */
  protected boolean isHiddenBy(O other, O write) {
    return false;
  }

  /** Searches from {@code initialState}, and gives up after {@code maxPrefixCount} prefixes. */
  public final SearchResult<O> findOrder(S initialState, int maxPrefixCount) {
    Prefix<S> furthest = createPrefix(0, new ArrayList<>(), initialState);
    Deque<Prefix<S>> stack = new ArrayDeque<>(List.of(furthest));
    Set<Prefix<S>> visited = new HashSet<>();
    while (!stack.isEmpty() && visited.size() < maxPrefixCount) {
      Prefix<S> prefix = stack.pop();
      if (!visited.add(prefix)) {
        continue;
      }
      long deadlineNanos = findDeadline(prefix.pending());
      if (deadlineNanos == TimedOperation.NO_RESPONSE) {
        return new SearchResult<>(Verdict.PASS, null);
      }
      furthest = deadlineNanos > findDeadline(furthest.pending()) ? prefix : furthest;
      S unlistedState = applyUnlistedWrite(prefix, deadlineNanos);
      if (unlistedState != null) {
        stack.push(
            createPrefix(prefix.nextIndex(), new ArrayList<>(prefix.pending()), unlistedState));
      }
      // The write with the earliest response is pushed last, and so tried first.
      listCandidates(prefix).stream()
          .sorted(Comparator.comparingLong(index -> -operations.get(index).endNanos()))
          .forEach(index -> pushExtension(stack, prefix, index));
    }
    return new SearchResult<>(
        stack.isEmpty() ? Verdict.VIOLATION : Verdict.INCONCLUSIVE,
        Collections.min(
            furthest.pending().stream().map(operations::get).toList(),
            Comparator.comparingLong(TimedOperation::endNanos)));
  }

  private void pushExtension(Deque<Prefix<S>> stack, Prefix<S> prefix, int writeIndex) {
    O write = operations.get(writeIndex);
    S nextState = applyWrite(write, prefix.state());
    if (nextState != null) {
      List<Integer> pending = new ArrayList<>(prefix.pending());
      pending.removeIf(index -> index == writeIndex || isHiddenBy(operations.get(index), write));
      stack.push(createPrefix(prefix.nextIndex(), pending, nextState));
    }
  }

  /** Applies the matching reads, and admits every operation that no pending one precedes. */
  private Prefix<S> createPrefix(int firstIndex, List<Integer> pending, S state) {
    pending.removeIf(index -> isMatchingRead(operations.get(index), state));
    int nextIndex = firstIndex;
    while (nextIndex < operations.size()
        && operations.get(nextIndex).startNanos() <= findDeadline(pending)) {
      if (!isMatchingRead(operations.get(nextIndex), state)) {
        pending.add(nextIndex);
      }
      nextIndex++;
    }
    return new Prefix<>(nextIndex, List.copyOf(pending), state);
  }

  private long findDeadline(List<Integer> pending) {
    long deadlineNanos = TimedOperation.NO_RESPONSE;
    for (int index : pending) {
      deadlineNanos = Math.min(deadlineNanos, operations.get(index).endNanos());
    }
    return deadlineNanos;
  }
}
