package io.crashpoint.server.load;

import io.crashpoint.server.load.LinearizabilityChecker.Result;
import io.crashpoint.server.load.LinearizabilityChecker.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A depth-first search, with memoization, for a sequential order of one key's operations. Unique
 * values allow four reductions, none of which removes the last valid order:
 *
 * <ul>
 *   <li>A read takes effect as soon as it has started and the value matches.
 *   <li>A value is not overwritten while a completed operation still has to find it.
 *   <li>A put whose value nobody found takes effect just before the next put or delete.
 *   <li>Deletes without a response are interchangeable, and used only when absence is needed.
 * </ul>
 */
final class RegisterSearch {
  private static final int MAX_STATE_COUNT = 3_000_000;

  /**
   * A prefix of an order: it holds the operations before {@code nextIndex}, except those whose
   * indexes are {@code pending}, which are the ones that may come next.
   */
  private record State(int nextIndex, List<Integer> pending, @Nullable String value) {}

  private final List<Operation> operations = new ArrayList<>();
  private final Set<@Nullable String> neededValues = new HashSet<>();

  /** For each value, the indexes of the completed operations that found it. */
  private final Map<@Nullable String, List<Integer>> finders = new HashMap<>();

  RegisterSearch(List<Operation> history) {
    history.stream()
        .filter(Operation::isConditional)
        .forEach(operation -> neededValues.add(operation.getPriorValue()));
    history.stream()
        .filter(operation -> operation.hasResponse() || !isUnobservedWrite(operation))
        .sorted(Comparator.comparingLong(Operation::startNanos))
        .forEach(operations::add);
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (operation.isConditional() && operation.hasResponse()) {
        finders.computeIfAbsent(operation.getPriorValue(), value -> new ArrayList<>()).add(index);
      }
    }
  }

  Result findOrder() {
    State furthest = createState(0, new ArrayList<>(), null);
    Deque<State> stack = new ArrayDeque<>(List.of(furthest));
    Set<State> visited = new HashSet<>();
    while (!stack.isEmpty() && visited.size() < MAX_STATE_COUNT) {
      State state = stack.pop();
      if (!visited.add(state)) {
        continue;
      }
      if (findDeadline(state.pending()) == Operation.NO_RESPONSE) {
        return new Result(Verdict.PASS, null);
      }
      furthest =
          findDeadline(state.pending()) > findDeadline(furthest.pending()) ? state : furthest;
      // The write with the earliest response is pushed last, and so tried first.
      listNextWrites(state).stream()
          .sorted(Comparator.comparingLong(index -> -operations.get(index).endNanos()))
          .forEach(index -> stack.push(applyWrite(state, index)));
    }
    return new Result(
        stack.isEmpty() ? Verdict.VIOLATION : Verdict.INCONCLUSIVE,
        Collections.min(
            furthest.pending().stream().map(operations::get).toList(),
            Comparator.comparingLong(Operation::endNanos)));
  }

  private List<Integer> listNextWrites(State state) {
    List<Integer> remainingFinders =
        state.value() == null
            ? List.of()
            : finders.getOrDefault(state.value(), List.of()).stream()
                .filter(index -> index >= state.nextIndex() || state.pending().contains(index))
                .toList();
    boolean absenceNeeded =
        state.value() != null
            && state.pending().stream()
                .map(operations::get)
                .anyMatch(other -> other.isConditional() && other.getPriorValue() == null);
    List<Integer> writes = new ArrayList<>();
    for (int index : state.pending()) {
      Operation write = operations.get(index);
      if (!write.isWrite()
          || (write.isConditional() && !Objects.equals(write.expected(), state.value()))
          || !(remainingFinders.isEmpty() || remainingFinders.equals(List.of(index)))) {
        continue;
      }
      if (write.value() != null || write.hasResponse()) {
        writes.add(index);
      } else if (absenceNeeded) {
        absenceNeeded = false;
        writes.add(index);
      }
    }
    return writes;
  }

  private State applyWrite(State state, int writeIndex) {
    Operation write = operations.get(writeIndex);
    List<Integer> pending = new ArrayList<>(state.pending());
    pending.removeIf(
        index ->
            index == writeIndex
                || (!write.isConditional()
                    && !operations.get(index).isConditional()
                    && isUnobservedWrite(operations.get(index))));
    return createState(state.nextIndex(), pending, write.value());
  }

  /** Applies the matching reads, and admits every operation that no pending one precedes. */
  private State createState(int firstIndex, List<Integer> pending, @Nullable String value) {
    pending.removeIf(index -> isMatchingRead(operations.get(index), value));
    int nextIndex = firstIndex;
    while (nextIndex < operations.size()
        && operations.get(nextIndex).startNanos() <= findDeadline(pending)) {
      if (!isMatchingRead(operations.get(nextIndex), value)) {
        pending.add(nextIndex);
      }
      nextIndex++;
    }
    return new State(nextIndex, List.copyOf(pending), value);
  }

  private long findDeadline(List<Integer> pending) {
    long deadlineNanos = Operation.NO_RESPONSE;
    for (int index : pending) {
      deadlineNanos = Math.min(deadlineNanos, operations.get(index).endNanos());
    }
    return deadlineNanos;
  }

  private boolean isUnobservedWrite(Operation operation) {
    return operation.isWrite()
        && operation.value() != null
        && !neededValues.contains(operation.value());
  }

  private static boolean isMatchingRead(Operation operation, @Nullable String value) {
    return !operation.isWrite()
        && Objects.equals(operation.value(), value)
        && !(operation.kind() == Operation.Kind.MISMATCH
            && Objects.equals(operation.expected(), value));
  }
}
