package io.crashpoint.explorer.finding;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The runs of each finding of a campaign, in bounded memory. */
public final class ViolatingRuns {
  private static final int SAMPLED_RUN_COUNT = 2_000;

  /** Beyond so many runs in all, only the first runs of each context are kept. */
  private static final int MAX_COMPARED_RUN_COUNT = 200_000;

  private static final int CONTEXT_RUN_COUNT = 100;

  public record Run(long runId, String profile, RunFinding finding) {
    public Run withFindingId(String id) {
      return new Run(runId, profile, finding.withId(id));
    }
  }

  private record Context(String findingId, long hash) {}

  private final CampaignConfig config;
  private final Predicate<String> isCompared;
  private final Map<String, List<Run>> runsByFinding = new HashMap<>();
  private final Map<Context, Long> runCountsByContext = new HashMap<>();
  private long comparedRunCount;

  /**
   * @param isCompared says of a finding's id whether each of its runs is compared with an earlier
   *     build; of any other, only the first runs are kept
   */
  public ViolatingRuns(CampaignConfig config, Predicate<String> isCompared) {
    this.config = config;
    this.isCompared = isCompared;
  }

  public void addResults(List<RunResult> results) {
    results.forEach(
        result -> result.findings().forEach(finding -> addRun(result.runId(), finding)));
  }

  void addRun(long runId, RunFinding finding) {
    List<Run> runs = runsByFinding.computeIfAbsent(finding.id(), id -> new ArrayList<>());
    if (isCompared.test(finding.id())
        ? admitComparedRun(finding)
        : runs.size() < SAMPLED_RUN_COUNT) {
      int profileIndex = SeedToken.parse(finding.seed()).schedule().profileIndex();
      runs.add(new Run(runId, config.profiles().get(profileIndex).name(), finding));
    }
  }

  private boolean admitComparedRun(RunFinding finding) {
    long contextRunCount =
        runCountsByContext.merge(new Context(finding.id(), finding.context()), 1L, Long::sum);
    return ++comparedRunCount <= MAX_COMPARED_RUN_COUNT || contextRunCount <= CONTEXT_RUN_COUNT;
  }

  public List<Run> listRuns(String findingId) {
    return runsByFinding.getOrDefault(findingId, List.of());
  }
}
