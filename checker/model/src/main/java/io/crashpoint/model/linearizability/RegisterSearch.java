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
 *   <li>Deletes without a response are interchangeable, and used only when absence is needed.
 * </ul>
 */
final class RegisterSearch extends OrderSearch<Operation, RegisterSearch.Register> {
  record Register(@Nullable String value) {}

  private final Set<@Nullable String> neededValues;

  /** For each value, the indexes of the completed operations that found it. */
  private final Map<@Nullable String, List<Integer>> finders = new HashMap<>();

  private RegisterSearch(List<Operation> history, Set<@Nullable String> neededValues) {
    super(
        history.stream()
            .filter(other -> other.hasResponse() || !isUnobservedWrite(other, neededValues))
            .toList());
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
    return new RegisterSearch(history, neededValues).findOrder(new Register(null), maxPrefixCount);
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
    return applicable ? new Register(operation.value()) : null;
  }

  @Override
  protected List<Integer> listCandidates(Prefix<Register> prefix) {
    String value = prefix.state().value();
    List<Integer> remainingFinders =
        value == null
            ? List.of()
            : finders.getOrDefault(value, List.of()).stream()
                .filter(index -> index >= prefix.nextIndex() || prefix.pending().contains(index))
                .toList();
    boolean absenceNeeded =
        value != null
            && prefix.pending().stream()
                .map(operations::get)
                .anyMatch(other -> other.isConditional() && other.getPriorValue() == null);
    List<Integer> writes = new ArrayList<>();
    for (int index : prefix.pending()) {
      Operation write = operations.get(index);
      if (applyWrite(write, prefix.state()) == null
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
