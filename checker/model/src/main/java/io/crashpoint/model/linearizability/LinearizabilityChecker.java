package io.crashpoint.model.linearizability;

import io.crashpoint.model.Verdict;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks a history one key at a time; linearizability is compositional. All keys start absent. */
public final class LinearizabilityChecker {
  private static final int MAX_PREFIX_COUNT = 3_000_000;
  private static final List<Verdict> BEST_TO_WORST =
      List.of(Verdict.PASS, Verdict.INCONCLUSIVE, Verdict.VIOLATION);

  private LinearizabilityChecker() {}

  /** Returns the worst result of any key. An empty history is inconclusive. */
  public static SearchResult<Operation> checkHistory(List<Operation> history) {
    return history.stream()
        .collect(Collectors.groupingBy(Operation::key, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(operations -> RegisterSearch.checkRegister(operations, MAX_PREFIX_COUNT))
        .max(Comparator.comparing(result -> BEST_TO_WORST.indexOf(result.verdict())))
        .orElse(new SearchResult<>(Verdict.INCONCLUSIVE, null));
  }
}
