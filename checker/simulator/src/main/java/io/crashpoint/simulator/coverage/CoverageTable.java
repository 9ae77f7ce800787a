package io.crashpoint.simulator.coverage;

import io.crashpoint.model.Rule;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.sandbox.LoadedTarget;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Says of each check whether a campaign has tested it on its target. */
public final class CoverageTable {
  /** Whether a check has tested anything. */
  public enum State {
    /** A run reached its precondition. */
    COVERED,
    /** It is on, but no run reached its precondition. */
    NOT_COVERED,
    /** It is off, because the target does not declare what it needs. */
    UNDECLARED
  }

  /**
   * One check.
   *
   * @param id the {@link Precondition#getId id} of its precondition
   * @param rules the ids of the rules that it enforces
   * @param subCases its sub-cases, each as "rule/id"
   * @param description its precondition, as a noun phrase
   * @param missingDeclarations what the target lacks, if the state is {@link State#UNDECLARED}
   */
  public record Row(
      String id,
      List<String> rules,
      List<String> subCases,
      String description,
      State state,
      long runCount,
      List<String> missingDeclarations) {}

  private CoverageTable() {}

  /** Returns a row for each check that applies to the design of {@code target}. */
  public static List<Row> listRows(LoadedTarget target, ToLongFunction<Precondition> getRunCount) {
    RequiredDeclarations declarations = new RequiredDeclarations(target);
    return Arrays.stream(Precondition.values())
        .filter(declarations::isApplicable)
        .map(
            precondition ->
                createRow(
                    precondition,
                    getRunCount.applyAsLong(precondition),
                    declarations.listMissing(precondition)))
        .toList();
  }

  /** A declaration may depend on the settings, so some runs may reach a check that is off. */
  private static Row createRow(Precondition precondition, long runCount, List<String> missing) {
    List<SubCase> subCases =
        Arrays.stream(SubCase.values())
            .filter(subCase -> subCase.getPrecondition() == precondition)
            .toList();
    State unreachedState = missing.isEmpty() ? State.NOT_COVERED : State.UNDECLARED;
    return new Row(
        precondition.getId(),
        Stream.concat(
                Stream.ofNullable(precondition.getSimulatorRule()),
                subCases.stream().map(SubCase::getRule))
            .distinct()
            .map(Rule::getId)
            .toList(),
        subCases.stream()
            .map(subCase -> subCase.getRule().getId() + "/" + subCase.getId())
            .toList(),
        precondition.getDescription(),
        runCount > 0 ? State.COVERED : unreachedState,
        runCount,
        runCount > 0 ? List.of() : missing);
  }
}
