package io.crashpoint.server.load;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks a history one key at a time; linearizability is compositional. All keys start absent. */
public final class LinearizabilityChecker {
  /** The answer for a history, from best to worst. */
  public enum Verdict {
    PASS,
    INCONCLUSIVE,
    VIOLATION
  }

  /** {@code blockingOperation} is where the search got furthest; null for a pass. */
  public record Result(Verdict verdict, @Nullable Operation blockingOperation) {}

  private LinearizabilityChecker() {}

  public static Result checkHistory(List<Operation> history) {
    return history.stream()
        .collect(Collectors.groupingBy(Operation::key, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(operations -> new RegisterSearch(operations).findOrder())
        .max(Comparator.comparing(Result::verdict))
        .orElse(new Result(Verdict.INCONCLUSIVE, null));
  }
}
