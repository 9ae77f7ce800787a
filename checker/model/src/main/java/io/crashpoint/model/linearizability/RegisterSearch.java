package io.crashpoint.model.linearizability;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The search for one key's operations. Unique values allow three reductions, none of which removes
 * the last valid order:
 *
 * <ul>
 *   <li>A value is not overwritten while a completed operation still has to find it.
 *   <li>A put whose value nobody found takes effect just before the next put or delete.
 *   <li>Deletes without a response are interchangeable, and used only when absence is needed. They
 *       are only counted, since each would stay pending to the end of the history.
 * </ul>
 */
final class RegisterSearch extends OrderSearch<Operation, RegisterSearch.Register> {
  record Register(@Nullable String value, int usedDeleteCount) {}

  private final Set<@Nullable String> neededValues;

  /** The start times of the deletes without a response, in ascending order. */
  private final long[] deleteStartNanos;

  /** For each value, the indexes of the completed operations that found it. */
  private final Map<@Nullable String, List<Integer>> finders = new HashMap<>();

  private RegisterSearch(List<Operation> history, Set<@Nullable String> neededValues) {
    super(
        history.stream()
            .filter(other -> other.hasResponse() || !isUnobservedWrite(other, neededValues))
            .filter(other -> !isUnansweredDelete(other))
            .toList());
    deleteStartNanos =
        history.stream()
            .filter(RegisterSearch::isUnansweredDelete)
            .mapToLong(Operation::startNanos)
            .sorted()
            .toArray();
    this.neededValues = neededValues;
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      if (operation.isConditional() && operation.hasResponse()) {
        finders.computeIfAbsent(operation.getPriorValue(), value -> new ArrayList<>()).add(index);
      }
    }
  }

  /** Searches an order for {@code history}, whose key starts absent. */
  static SearchResult<Operation> checkRegister(List<Operation> history, int maxPrefixCount) {
    Set<@Nullable String> neededValues = new HashSet<>();
    history.stream()
        .filter(Operation::isConditional)
        .forEach(operation -> neededValues.add(operation.getPriorValue()));
    return new RegisterSearch(history, neededValues)
        .findOrder(new Register(null, 0), maxPrefixCount);
  }

  @Override
  protected boolean isMatchingRead(Operation operation, Register register) {
    return !operation.isWrite()
        && Objects.equals(operation.value(), register.value())
        && !(operation.kind() == Operation.Kind.MISMATCH
            && Objects.equals(operation.expected(), register.value()));
  }

  @Override
  protected @Nullable Register applyWrite(Operation operation, Register register) {
    boolean applicable =
        operation.isWrite()
            && (!operation.isConditional()
                || Objects.equals(operation.expected(), register.value()));
    return applicable ? new Register(operation.value(), register.usedDeleteCount()) : null;
  }

  @Override
  protected List<Integer> listCandidates(Prefix<Register> prefix) {
    List<Integer> remainingFinders = listRemainingFinders(prefix);
    return prefix.pending().stream()
        .filter(index -> remainingFinders.isEmpty() || remainingFinders.equals(List.of(index)))
        .toList();
  }

  @Override
  protected @Nullable Register applyUnlistedWrite(Prefix<Register> prefix, long deadlineNanos) {
    int usedCount = prefix.state().usedDeleteCount();
    boolean needed =
        prefix.state().value() != null
            && usedCount < deleteStartNanos.length
            && deleteStartNanos[usedCount] <= deadlineNanos
            && prefix.pending().stream()
                .map(operations::get)
                .anyMatch(other -> other.isConditional() && other.getPriorValue() == null)
            && listRemainingFinders(prefix).isEmpty();
    return needed ? new Register(null, usedCount + 1) : null;
  }

  private List<Integer> listRemainingFinders(Prefix<Register> prefix) {
    String value = prefix.state().value();
    return value == null
        ? List.of()
        : finders.getOrDefault(value, List.of()).stream()
            .filter(index -> index >= prefix.nextIndex() || prefix.pending().contains(index))
            .toList();
  }

  private static boolean isUnansweredDelete(Operation operation) {
    return !operation.isConditional() && operation.value() == null && !operation.hasResponse();
  }

  @Override
  protected boolean isHiddenBy(Operation other, Operation write) {
    return !write.isConditional()
        && !other.isConditional()
        && isUnobservedWrite(other, neededValues);
  }

  private static boolean isUnobservedWrite(
      Operation operation, Set<@Nullable String> neededValues) {
    return operation.isWrite()
        && operation.value() != null
        && !neededValues.contains(operation.value());
  }
}
