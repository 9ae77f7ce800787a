package io.crashpoint.report;

import io.crashpoint.simulator.coverage.CoverageTable.Row;
import io.crashpoint.simulator.coverage.CoverageTable.State;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Which of the rules' checks a campaign has exercised. It does not change the verdict.
 *
 * @param groupExclusions the settings, faults and checks that its runs with several groups omit
 */
public record CheckCoverage(List<Row> rows, List<String> groupExclusions) {
  /** Says what the runs with several groups omit; empty if the campaign has none. */
  public Optional<String> describeGroupExclusions() {
    return groupExclusions.isEmpty()
        ? Optional.empty()
        : Optional.of("off in runs with several groups: " + String.join(", ", groupExclusions));
  }

  /** Returns the name of {@code state} in reports. */
  public static String formatState(State state) {
    return switch (state) {
      case COVERED -> "covered";
      case NOT_COVERED -> "not-covered";
      case UNDECLARED -> "unchecked";
    };
  }

  public List<Row> listRows(State state) {
    return rows.stream().filter(row -> row.state() == state).toList();
  }

  /** Returns the ids of the rules of which every check is off. */
  public List<String> listDisabledRules() {
    return listRows(State.UNDECLARED).stream()
        .flatMap(row -> row.rules().stream())
        .distinct()
        .filter(
            rule ->
                rows.stream()
                    .noneMatch(
                        row -> row.state() != State.UNDECLARED && row.rules().contains(rule)))
        .toList();
  }

  /** Says which checks are off and what the adapter lacks for them; empty if none is off. */
  public Optional<String> describeUnchecked() {
    List<Row> unchecked = listRows(State.UNDECLARED);
    if (unchecked.isEmpty()) {
      return Optional.empty();
    }
    List<String> rules = listDisabledRules();
    return Optional.of(
        "%s%s of %s rule checks are off, because the adapter does not declare %s"
            .formatted(
                rules.isEmpty() ? "" : "rules off: " + String.join(", ", rules) + "; in all, ",
                unchecked.size(),
                rows.size(),
                unchecked.stream()
                    .flatMap(row -> row.missingDeclarations().stream())
                    .distinct()
                    .collect(Collectors.joining(", "))));
  }
}
