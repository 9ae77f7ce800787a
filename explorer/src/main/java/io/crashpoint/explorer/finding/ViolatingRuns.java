package io.crashpoint.explorer.finding;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The first runs of each finding of a campaign. */
public final class ViolatingRuns {
  private static final int MAX_RUN_COUNT = 2_000;

  public record Run(long runId, String profile, RunFinding finding) {}

  private final CampaignConfig config;
  private final Map<String, List<Run>> runsByFinding = new HashMap<>();

  public ViolatingRuns(CampaignConfig config) {
    this.config = config;
  }

  public void addResults(List<RunResult> results) {
    for (RunResult result : results) {
      for (RunFinding finding : result.findings()) {
        List<Run> runs = runsByFinding.computeIfAbsent(finding.id(), id -> new ArrayList<>());
        if (runs.size() < MAX_RUN_COUNT) {
          runs.add(
              new Run(
                  result.runId(),
                  config
                      .profiles()
                      .get(SeedToken.parse(finding.seed()).schedule().profileIndex())
                      .name(),
                  finding));
        }
      }
    }
  }

  public List<Run> listRuns(String findingId) {
    return runsByFinding.getOrDefault(findingId, List.of());
  }
}
