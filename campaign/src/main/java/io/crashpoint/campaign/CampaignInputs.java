package io.crashpoint.campaign;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.crashpoint.campaign.finding.Baseline;
import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.report.Provenance;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Situation;
import io.crashpoint.triage.finding.RunFinding;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a campaign's tasks and report depend on, but for the build. Its files are read before
 * the first run, so that a wrong path is refused at once and a baseline may be the output
 * directory.
 *
 * @param config with the baseline's corpus
 * @param includes further campaigns, by the name that the configuration gives them
 * @param baseline null without a baseline directory and saved findings
 * @param exemptSituations those that the target's claim level rules out
 * @param startTimeMillis decides which mutes have expired
 */
public record CampaignInputs(
    CampaignConfig config,
    @Nullable Canary canary,
    Map<String, CampaignConfig> includes,
    @Nullable Baseline baseline,
    List<Situation> exemptSituations,
    boolean failFast,
    long startTimeMillis,
    ReplayCommands commands,
    Provenance provenance,
    Path findingsDirectory) {
  /** Returns the campaign's own configuration for index 0, and then each included one. */
  public CampaignConfig getSearchConfig(int searchIndex) {
    return searchIndex == 0 ? config : List.copyOf(includes.values()).get(searchIndex - 1);
  }

  public List<FindingFile> listEarlierFindings() {
    return baseline == null ? List.of() : baseline.findings();
  }

  public boolean isMuted(RunFinding finding) {
    LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(startTimeMillis), ZoneOffset.UTC);
    return config.policy().isMuted(finding.id(), finding.signature(), date);
  }

  /** Returns whether the campaign stops at {@code finding}. */
  public boolean isFinal(RunFinding finding) {
    return failFast && !isMuted(finding);
  }

  public CampaignInputs withCanary(@Nullable Canary otherCanary) {
    return new CampaignInputs(
        config,
        otherCanary,
        includes,
        baseline,
        exemptSituations,
        failFast,
        startTimeMillis,
        commands,
        provenance,
        findingsDirectory);
  }

  /** Returns a hash of {@code buildId} and all else that the results depend on. */
  public String computeKey(String buildId) {
    HashStream64 hash = Hashing.komihash5_0().hashStream().putString(buildId).putBoolean(failFast);
    for (int index = 0; index <= includes.size(); index++) {
      CampaignConfig searched = getSearchConfig(index);
      hash.putString(searched.text()).putString(searched.formatOptions().toString());
      searched.corpus().forEach(hash::putString);
    }
    listEarlierFindings().forEach(file -> hash.putString(file.text()));
    return RunResult.formatDigest(hash.getAsLong());
  }
}
