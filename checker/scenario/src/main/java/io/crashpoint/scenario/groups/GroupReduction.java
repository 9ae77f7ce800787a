package io.crashpoint.scenario.groups;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;

/** Removes the groups that no step names, and numbers the others without gaps. */
public final class GroupReduction {
  private GroupReduction() {}

  /** Keeps at least two groups, because one would run without its host. */
  public static Scenario removeUnnamedGroups(Scenario scenario) {
    long initialCount = scenario.settings().getLong(ClusterSettings.GROUPS);
    long named =
        scenario.steps().stream()
            .mapToLong(GroupReduction::getNamedGroups)
            .reduce(1, (first, second) -> first | second);
    long initialGroups = (1L << initialCount) - 1;
    long kept = Long.bitCount(named & initialGroups) > 1 ? named : named | 2;
    return new Scenario(
        scenario.seed(),
        scenario
            .settings()
            .withValue(ClusterSettings.GROUPS, (long) Long.bitCount(kept & initialGroups)),
        scenario.library(),
        scenario.steps().stream().map(step -> renumberGroups(step, kept)).toList(),
        scenario.script(),
        scenario.faults(),
        scenario.masks());
  }

  private static long getNamedGroups(Step step) {
    if (step instanceof Step.SelectGroups select && !select.groups().equals(Groups.ALL)) {
      return select.groups().bits();
    } else if (step instanceof Step.CreateGroup creation) {
      return 1L << creation.group();
    }
    return step instanceof Step.DeleteGroup deletion ? 1L << deletion.group() : 0;
  }

  private static Step renumberGroups(Step step, long kept) {
    if (step instanceof Step.SelectGroups select && !select.groups().equals(Groups.ALL)) {
      return new Step.SelectGroups(
          new Groups(
              select.groups().listNumbers().stream()
                  .mapToLong(number -> 1L << getRank(number, kept))
                  .sum()));
    } else if (step instanceof Step.CreateGroup creation) {
      return new Step.CreateGroup(
          getRank(creation.group(), kept),
          creation.voters(),
          creation.awaited(),
          creation.optional());
    } else if (step instanceof Step.DeleteGroup deletion) {
      return new Step.DeleteGroup(
          getRank(deletion.group(), kept), deletion.awaited(), deletion.optional());
    }
    return step;
  }

  private static int getRank(long groupNumber, long kept) {
    return Long.bitCount(kept & ((1L << groupNumber) - 1));
  }
}
