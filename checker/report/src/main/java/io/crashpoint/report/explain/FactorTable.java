package io.crashpoint.report.explain;

import java.util.List;

/**
 * What a finding needs.
 *
 * @param with the failure rate of the variants that have every factor
 * @param rows the needed factors first
 * @param variedSettings the keys of the settings that differ between variants, besides the seed
 */
public record FactorTable(FailureRate with, List<Row> rows, List<String> variedSettings) {
  /** One factor, and the failure rate of the variants {@code without} it. */
  public record Row(String description, FailureRate.Necessity necessity, FailureRate without) {}

  /**
   * Returns the result of the factor whose description starts with {@code prefix}, if there is one.
   */
  public FailureRate.Necessity findNecessity(String prefix) {
    return rows.stream()
        .filter(row -> row.description().startsWith(prefix))
        .map(Row::necessity)
        .findFirst()
        .orElse(FailureRate.Necessity.UNDECIDED);
  }

  public long countRows(FailureRate.Necessity necessity) {
    return rows.stream().filter(row -> row.necessity() == necessity).count();
  }
}
