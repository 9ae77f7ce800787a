package io.crashpoint.triage.finding;

import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.RandomStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The masks of a campaign's frequent findings. A run ends at its first violation, so a frequent bug
 * would hide all that follows it.
 */
public record FrequentFindings(List<Mask> masks) {
  private static final int MIN_RUN_COUNT = 2;
  private static final int MIN_RUN_PERCENT = 2;

  /** So many runs omit one mask, so that a second bug behind it is still found. */
  private static final int OMISSION_PERCENT = 15;

  /**
   * Selects from {@code groups}, which the first {@code runCount} runs of a campaign have shown.
   */
  public static FrequentFindings selectFindings(Collection<FindingGroup> groups, long runCount) {
    return new FrequentFindings(
        groups.stream()
            .filter(
                group ->
                    group.runCount() >= Math.max(MIN_RUN_COUNT, runCount * MIN_RUN_PERCENT / 100))
            .flatMap(group -> group.masks().stream())
            .distinct()
            .sorted()
            .toList());
  }

  /**
   * Returns the generated {@code schedule} with the masks that its seed draws. A schedule with
   * required faults keeps its own, because a mask changes the storage calls that they address.
   */
  public Schedule addMasks(Schedule schedule) {
    if (masks.isEmpty() || (!schedule.faults().isEmpty() && !schedule.faultsOptional())) {
      return schedule;
    }
    RandomStream random = new RandomStream(schedule.seed(), "masks", 0);
    List<Mask> drawn = new ArrayList<>(masks);
    if (random.drawPercent(OMISSION_PERCENT)) {
      drawn.remove(random.nextInt(drawn.size()));
    }
    return schedule.withMasks(List.copyOf(drawn));
  }
}
