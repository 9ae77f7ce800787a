package io.crashpoint.campaign;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.crashpoint.campaign.finding.Baseline;
import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.report.Provenance;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.Tracking;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.task.history.FindingHistory;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a campaign's tasks and report depend on, but for the build. Its files are read before
 * the first run, so that a wrong path is refused at once and a baseline may be the output
 * directory.
 *
 * @param config with the baseline's corpus
 * @param includes further campaigns, by the name that the configuration gives them
 * @param baseline null without a baseline directory and saved findings
 * @param gate null unless the findings are compared with an old build
 * @param exemptGoals those that the target's declarations rule out
 * @param timeLimitNanos bounds every task, unless it is {@link #NO_TIME_LIMIT}
 * @param startTimeMillis decides which mutes have expired
 */
public record CampaignInputs(
    CampaignConfig config,
    @Nullable Canary canary,
    Map<String, CampaignConfig> includes,
    @Nullable Baseline baseline,
    @Nullable Gate gate,
    Tracking tracking,
    List<CoverageGoal> exemptGoals,
    boolean failFast,
    long timeLimitNanos,
    long startTimeMillis,
    ReplayCommands commands,
    Provenance provenance,
    Path findingsDirectory) {
  public static final long NO_TIME_LIMIT = Long.MAX_VALUE;

  private static final Duration MIN_LIMIT_WITH_RESERVE = Duration.ofMinutes(10);
  private static final int RESERVE_DIVISOR = 5;
  private static final Duration MAX_RESERVE = Duration.ofMinutes(5);

  /** A gate's search of the old build takes up to three times as long as that of the new one. */
  private static final int GATE_SEARCH_DIVISOR = 5;

  /** The samples of changed code leave at least half of a gate's search to its runs. */
  private static final int SAMPLE_DIVISOR = 2 * GATE_SEARCH_DIVISOR;

  /** Returns how long the samples of changed code may take, which precede the search. */
  public Duration getSampleTimeout() {
    return Duration.ofNanos(timeLimitNanos / SAMPLE_DIVISOR);
  }

  /**
   * Returns the time after which the campaign's own search starts no run. A long one reserves the
   * end of its time limit: among a thousand workers, some are always in a run of several minutes.
   */
  public long getSearchLimitNanos() {
    if (timeLimitNanos == NO_TIME_LIMIT || !config.isOpenEnded() || failFast) {
      return timeLimitNanos;
    }
    if (gate != null) {
      return timeLimitNanos / GATE_SEARCH_DIVISOR;
    }
    long excessNanos = Math.max(0, timeLimitNanos - MIN_LIMIT_WITH_RESERVE.toNanos());
    return timeLimitNanos - Math.min(MAX_RESERVE.toNanos(), excessNanos / RESERVE_DIVISOR);
  }

  /** Returns the campaign's own configuration for index 0, and then each included one. */
  public CampaignConfig getSearchConfig(int searchIndex) {
    return searchIndex == 0 ? config : List.copyOf(includes.values()).get(searchIndex - 1);
  }

  public List<FindingFile> listEarlierFindings() {
    return baseline == null ? List.of() : baseline.findings();
  }

  /**
   * Returns the findings that existed while that of {@code file} still showed, and so are not its
   * later names. Saved findings differ from each other.
   */
  public Set<String> listDistinctIds(FindingFile file) {
    List<FindingHistory> histories = tracking.history().findings();
    long lastNumber =
        histories.stream()
            .filter(history -> history.facts().id().equals(file.id()))
            .mapToLong(history -> history.last().number())
            .findFirst()
            .orElse(0);
    return Stream.concat(
            histories.stream()
                .filter(history -> history.first().number() <= lastNumber)
                .map(history -> history.facts().id()),
            listEarlierFindings().stream()
                .filter(other -> file.saved() && other.saved())
                .map(FindingFile::id))
        .collect(Collectors.toSet());
  }

  /** Returns the methods whose change may have caused the finding {@code findingId}. */
  public Set<String> listSuspectedChanges(String findingId) {
    if (gate != null) {
      return gate.changedMethods();
    }
    return baseline == null ? Set.of() : baseline.listSuspectedChanges(findingId);
  }

  public boolean isMuted(RunFinding finding) {
    return config.policy().isMuted(finding.id(), finding.signature(), getStartDate());
  }

  /** Returns whether {@code group} is known to fail the campaign. A gate must first compare it. */
  public boolean isBlocking(FindingGroup group) {
    return gate == null && !isMuted(group.example());
  }

  private LocalDate getStartDate() {
    return LocalDate.ofInstant(Instant.ofEpochMilli(startTimeMillis), ZoneOffset.UTC);
  }

  /** Returns whether the campaign stops at {@code finding}. */
  public boolean isFinal(RunFinding finding) {
    return failFast && !isMuted(finding);
  }

  /**
   * Returns whether a finding may first be shrunk briefly. Fail-fast campaigns and gates shrink
   * only the findings that the user must act on.
   */
  public boolean refinesFindings() {
    return !failFast && gate == null;
  }

  public CampaignInputs withCanary(@Nullable Canary otherCanary) {
    return replaceFields(config, otherCanary, baseline, gate);
  }

  public CampaignInputs withGate(Gate otherGate, @Nullable Baseline otherBaseline) {
    return replaceFields(config, canary, otherBaseline, otherGate);
  }

  CampaignInputs withConfig(CampaignConfig otherConfig) {
    return replaceFields(otherConfig, canary, baseline, gate);
  }

  private CampaignInputs replaceFields(
      CampaignConfig otherConfig,
      @Nullable Canary otherCanary,
      @Nullable Baseline otherBaseline,
      @Nullable Gate otherGate) {
    return new CampaignInputs(
        otherConfig,
        otherCanary,
        includes,
        otherBaseline,
        otherGate,
        tracking,
        exemptGoals,
        failFast,
        timeLimitNanos,
        startTimeMillis,
        commands,
        provenance,
        findingsDirectory);
  }

  /** Returns a hash of {@code build} and all else that the results depend on. */
  public String computeKey(Build build) throws IOException {
    HashStream64 hash = Hashing.komihash5_0().hashStream().putString(computeUndatedKey(build));
    config
        .policy()
        .mutes()
        .listMutes()
        .forEach(mute -> hash.putBoolean(mute.isActive(getStartDate())));
    return RunResult.formatDigest(hash.getAsLong());
  }

  /** Like {@link #computeKey}, but without which mutes have expired. */
  public String computeUndatedKey(Build build) throws IOException {
    HashStream64 hash =
        Hashing.komihash5_0().hashStream().putString(build.id()).putBoolean(failFast);
    // The build id ignores the order of jars, which decides between two entries with one name.
    for (Path jar : build.bundle().listAllJars()) {
      hash.putString(new TargetBundle("", List.of(jar), List.of(), List.of()).computeBuildId());
    }
    hash.putLong(timeLimitNanos).putString(commands.systemProperties().toString());
    hash.putByteArray(canary == null ? new byte[0] : Files.readAllBytes(canary.source()));
    hash.putString(gate == null ? "" : gate.oldBuildId() + gate.knownIds());
    hash.putString(tracking.toString());
    for (int index = 0; index <= includes.size(); index++) {
      CampaignConfig searched = getSearchConfig(index);
      hash.putString(searched.text()).putString(searched.formatOptions().toString());
      searched.corpus().forEach(hash::putString);
    }
    listEarlierFindings().forEach(file -> hash.putString(file.text()).putBoolean(file.saved()));
    return RunResult.formatDigest(hash.getAsLong());
  }
}
