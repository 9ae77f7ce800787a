package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ImpliedSituations;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Situation;
import io.crashpoint.trace.Digests;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The totals of a campaign's closed rounds. Every count derives from results, in run id order. */
public final class CampaignTotals {
  private static final int MAX_UNDECIDED_EXAMPLE_COUNT = 20;
  private static final int GROWTH_POINT_COUNT = 200;

  /**
   * After {@code runCount} runs, {@code recoveredStateCount} states were known, and {@code
   * productiveRunCount} runs had found a new one.
   */
  public record GrowthPoint(long runCount, long recoveredStateCount, long productiveRunCount) {}

  private final CampaignConfig config;
  private final CoverageMap coverage;
  private final Corpus corpus;
  private final long[] verdictCounts = new long[Verdict.values().length];
  private final long[] situationCounts = new long[Situation.values().length];
  private final long[] profileRunCounts;
  private final Map<String, FindingGroup> groups = new LinkedHashMap<>();
  private final SweepTotals sweep;
  private final DeferredViolations deferredViolations = new DeferredViolations();
  private final List<RunResult> errorExamples = new ArrayList<>();
  private final List<RunResult> inconclusiveExamples = new ArrayList<>();
  private final List<GrowthPoint> growth = new ArrayList<>();
  private final Set<Situation> exemptSituations = EnumSet.noneOf(Situation.class);
  private final List<String> addedGaps = new ArrayList<>();
  private CrashPointCounts crashPoints = CrashPointCounts.ZERO;
  private long digest;
  private long plannedCount;
  private long completedCount;
  private long fullSizeCount;
  private long guidedCount;
  private long maskedCount;
  private long eventCount;
  private long recoveredStateCount;
  private long productiveRunCount;
  private long runCpuNanos;
  private boolean finished;

  CampaignTotals(CampaignConfig config, CoverageMap coverage) {
    this.coverage = coverage;
    corpus = new Corpus(config);
    this.config = config;
    sweep = new SweepTotals(config);
    profileRunCounts = new long[config.profiles().size()];
  }

  void addResult(RunTask task, RunResult result, int newStateCount) {
    digest = Digests.combine(digest, result.computeDigest());
    completedCount++;
    deferredViolations.addResult(result);
    verdictCounts[result.verdict().ordinal()]++;
    profileRunCounts[task.schedule().profileIndex()]++;
    fullSizeCount += result.fullSize() ? 1 : 0;
    guidedCount += task.originSignature() == 0 ? 0 : 1;
    maskedCount += result.isMasked() ? 1 : 0;
    eventCount += result.eventCount();
    recoveredStateCount += newStateCount;
    productiveRunCount += newStateCount > 0 ? 1 : 0;
    runCpuNanos += result.cpuNanos();
    crashPoints = crashPoints.addCounts(result.crashPoints());
    for (int index = 0; index < situationCounts.length; index++) {
      situationCounts[index] += result.situations() >>> index & 1;
    }
    if (completedCount
            % Math.max(
                1,
                Math.min(
                    config.getLong(Option.RUNS) / GROWTH_POINT_COUNT,
                    Long.highestOneBit(completedCount) / 16))
        == 0) {
      growth.add(new GrowthPoint(completedCount, recoveredStateCount, productiveRunCount));
    }
    String profile = config.profiles().get(task.schedule().profileIndex()).name();
    for (RunFinding finding : result.findings()) {
      groups.merge(
          finding.id(),
          FindingGroup.create(finding, result.runId(), profile),
          FindingGroup::mergeGroup);
    }
    if (result.violation() == null
        && result.verdict() != Verdict.PASS
        && getRunCount(result.verdict()) <= MAX_UNDECIDED_EXAMPLE_COUNT) {
      (result.verdict() == Verdict.ERROR ? errorExamples : inconclusiveExamples).add(result);
    }
    if (config.isSweep()) {
      sweep.addResult(task, result);
    }
  }

  void setProgress(long plannedRunCount, boolean campaignFinished) {
    plannedCount = plannedRunCount;
    finished = campaignFinished;
  }

  /** Records a reason, known only to the runner, why the campaign does not count as fully run. */
  public void addGap(String reason) {
    addedGaps.add(reason);
  }

  /** Keeps the settings from requiring {@code situation}; {@code require.situations} still can. */
  public void exemptSituation(Situation situation) {
    exemptSituations.add(situation);
  }

  /** Returns the reasons why the campaign does not count as fully run; empty if it does. */
  public List<String> listGaps() {
    List<String> gaps = new ArrayList<>(addedGaps);
    long neededCount =
        config.isOpenEnded()
            ? Math.max(1, config.getLong(Option.MIN_RUNS))
            : config.getLong(Option.RUNS);
    if (!finished && !(config.isOpenEnded() && completedCount >= neededCount)) {
      gaps.add(
          config.isSweep()
              ? "the sweep stopped after " + completedCount + " runs, with crash points left"
              : "only " + completedCount + " of " + neededCount + " runs were completed");
    }
    if (finished && config.isSweep()) {
      gaps.addAll(sweep.listGaps());
    }
    gaps.addAll(deferredViolations.listGaps());
    double freshShare = 1 - (double) guidedCount / Math.max(1, completedCount);
    gaps.addAll(
        ImpliedSituations.listMissingSituations(
            config,
            index -> freshShare * profileRunCounts[index],
            situation -> exemptSituations.contains(situation) ? 1 : getReachCount(situation)));
    return gaps;
  }

  /** Returns the campaign's verdict. A campaign with a gap or an undecided run is never a pass. */
  public Verdict getVerdict() {
    for (Verdict verdict : List.of(Verdict.VIOLATION, Verdict.ERROR, Verdict.INCONCLUSIVE)) {
      if (getRunCount(verdict) > 0) {
        return verdict;
      }
    }
    return listGaps().isEmpty() ? Verdict.PASS : Verdict.INCONCLUSIVE;
  }

  /** Returns the groups of violations, in the order in which they were first seen. */
  public List<FindingGroup> getFindingGroups() {
    return List.copyOf(groups.values());
  }

  /** Returns the table of a sweep by profile, each in the order of its storage calls. */
  public List<SweepRow> getSweepRows() {
    return sweep.listRows();
  }

  /** Returns the first runs that ended in an error, then the first inconclusive ones. */
  public List<RunResult> getUndecidedExamples() {
    return Stream.concat(errorExamples.stream(), inconclusiveExamples.stream())
        .limit(MAX_UNDECIDED_EXAMPLE_COUNT)
        .toList();
  }

  public List<GrowthPoint> getGrowth() {
    return List.copyOf(growth);
  }

  /** Returns whether every planned run has a result, whether or not the campaign has gaps. */
  public boolean isFinished() {
    return finished;
  }

  /** Returns whether any run of the closed rounds has shown {@code feature}. */
  public boolean hasFeature(Feature feature) {
    return coverage.isKnown(feature.toKey(), Integer.MAX_VALUE - 1);
  }

  public Corpus getCorpus() {
    return corpus;
  }

  public long getCampaignDigest() {
    return digest;
  }

  public long getPlannedCount() {
    return plannedCount;
  }

  public long getCompletedCount() {
    return completedCount;
  }

  public long getRunCount(Verdict verdict) {
    return verdictCounts[verdict.ordinal()];
  }

  /** Returns the number of runs that reached {@code situation}. */
  public long getReachCount(Situation situation) {
    return situationCounts[situation.ordinal()];
  }

  public long getProfileRunCount(int profileIndex) {
    return profileRunCounts[profileIndex];
  }

  public long getFullSizeCount() {
    return fullSizeCount;
  }

  public long getMaskedCount() {
    return maskedCount;
  }

  public long getGuidedCount() {
    return guidedCount;
  }

  public long getEventCount() {
    return eventCount;
  }

  public long getRecoveredStateCount() {
    return recoveredStateCount;
  }

  /**
   * Returns the CPU time of the threads that executed the runs, without compilation and garbage
   * collection.
   */
  public long getRunCpuNanos() {
    return runCpuNanos;
  }

  public CrashPointCounts getCrashPoints() {
    return crashPoints;
  }
}
