package io.crashpoint.task;

import io.crashpoint.task.history.NightFindings;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How a campaign ended.
 *
 * @param verdict its label, such as {@code pass} or {@code known-violations}
 * @param failedChecks the name and detail of each check that did not pass
 * @param files the artifact hash of each output file, by its relative path, such as {@code
 *     report.html} or {@code findings/ID.yaml}
 * @param comparisons with a baseline, the status of each earlier and current finding by its id
 * @param night what it adds to the history of findings; null for a gate, whose build is not merged
 */
public record CampaignOutcome(
    String verdict,
    String headline,
    List<String> failedChecks,
    SortedMap<String, String> files,
    Map<String, Comparison> comparisons,
    @Nullable NightFindings night) {
  /**
   * A finding, compared with the baseline.
   *
   * @param status its label, such as {@code new} or {@code fixed}
   * @param absent whether only the baseline has it
   */
  public record Comparison(String title, String status, boolean absent) {}

  /** An outcome that release 0.4.0 has stored lacks {@code comparisons}. */
  public CampaignOutcome {
    comparisons = Objects.requireNonNullElse(comparisons, Map.of());
  }

  /** Creates the outcome of a campaign without a baseline, which adds to no history. */
  public CampaignOutcome(
      String verdict, String headline, List<String> failedChecks, SortedMap<String, String> files) {
    this(verdict, headline, failedChecks, files, Map.of(), null);
  }
}
