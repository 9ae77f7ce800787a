package io.crashpoint.scenario.config;

import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a campaign must show before it counts as tested, and which findings may not fail it. None of
 * it changes the campaign's runs.
 *
 * @param canary a mutant's name or jar, which the campaign's profiles must catch; or null
 * @param fullSizeRuns the runs that must be full-size
 * @param repeatedRunCount the largest number of runs that are repeated to check determinism
 * @param includes further campaign files, as the file spells them
 * @param savedFindings finding files, or directories of them, as the file spells them
 * @param inheritedIds findings of the baseline, whose ids the causes with their signatures get
 */
public record Policy(
    @Nullable String canary,
    SortedMap<Situation, Minimum> situations,
    Minimum fullSizeRuns,
    int repeatedRunCount,
    List<Mute> mutes,
    List<String> includes,
    List<String> savedFindings,
    List<String> inheritedIds) {
  /**
   * A number of runs: {@code runCount}, plus {@code partsPerMillion} of the campaign rounded down.
   */
  public record Minimum(long runCount, long partsPerMillion) {
    public long computeRunCount(long completedCount) {
      return runCount + completedCount * partsPerMillion / 1_000_000;
    }
  }

  /** Keeps the finding {@code id} from failing a campaign, through the day {@code until} in UTC. */
  public record Mute(String id, String reason, LocalDate until) {
    public boolean isActive(LocalDate today) {
      return !today.isAfter(until);
    }
  }

  Policy withInheritedIds(List<String> ids) {
    return new Policy(
        canary, situations, fullSizeRuns, repeatedRunCount, mutes, includes, savedFindings, ids);
  }

  public Optional<Mute> findMute(String findingId) {
    return mutes.stream().filter(mute -> mute.id().equals(findingId)).findFirst();
  }

  public boolean isMuted(String findingId, LocalDate today) {
    return findMute(findingId).filter(mute -> mute.isActive(today)).isPresent();
  }
}
