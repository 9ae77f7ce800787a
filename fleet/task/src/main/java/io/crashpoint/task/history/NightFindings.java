package io.crashpoint.task.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one campaign adds to a {@link History}.
 *
 * @param fixedIds the earlier findings that it has shown to be fixed
 */
public record NightFindings(
    String date, String build, long runCount, List<Occurrence> occurrences, List<String> fixedIds) {
  /**
   * A finding of the campaign.
   *
   * @param earlierId its id before a method was renamed; else that of {@code facts}
   * @param runCount in the campaign's own search; 0 if only a rerun or an included file showed it
   * @param firstNight that of an ongoing finding in the campaign's baseline, which a fleet's
   *     history may not contain; otherwise null
   */
  public record Occurrence(
      FindingFacts facts, String earlierId, long runCount, @Nullable Night firstNight) {
    public Occurrence(FindingFacts facts, String earlierId, long runCount) {
      this(facts, earlierId, runCount, null);
    }
  }
}
