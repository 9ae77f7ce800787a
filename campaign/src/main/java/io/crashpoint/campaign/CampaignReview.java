package io.crashpoint.campaign;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.feedback.CoverageGaps;
import io.crashpoint.explorer.finding.ViolatingRuns;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.RuleCoverage;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Check;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.Provenance;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.TotalsChecks;
import io.crashpoint.report.Usage;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Situation;
import io.crashpoint.trace.ClaimLevel;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * What follows a campaign's runs: its included files, the reruns of earlier findings, confirmation
 * of every violation, and the checks that a pass needs.
 */
final class CampaignReview {
  private final Build build;
  private final Campaign campaign;
  private final CampaignInputs inputs;
  private final FindingConfirmer confirmer;
  private final Baseline baseline;
  private final ViolatingRuns violatingRuns;
  private final int threadCount;
  private final boolean failFast;
  private final Instant time = Instant.now();
  private final DeterminismSample sample;
  private final Set<String> seenIds = new HashSet<>();
  private final List<Check> checks = new ArrayList<>();
  private final Map<String, EarlierFinding> earlierById = new LinkedHashMap<>();

  CampaignReview(
      Build build,
      Campaign campaign,
      CampaignInputs inputs,
      FindingConfirmer confirmer,
      Baseline baseline,
      int threadCount,
      boolean failFast) {
    this.build = build;
    this.campaign = campaign;
    this.inputs = inputs;
    this.confirmer = confirmer;
    this.baseline = baseline;
    violatingRuns = new ViolatingRuns(campaign.config(), baseline::isCompared);
    this.threadCount = threadCount;
    this.failFast = failFast;
    sample = new DeterminismSample(campaign.config().policy().repeatedRunCount());
  }

  void addResults(CampaignTotals totals, List<RunResult> results) {
    exemptSituations(totals);
    sample.addResults(results);
    violatingRuns.addResults(results);
  }

  /** Returns whether a campaign goes on after the rounds in {@code totals}. */
  boolean shouldContinue(CampaignTotals totals) {
    return !failFast || totals.getFindingGroups().stream().allMatch(group -> isMuted(group.id()));
  }

  /** With --fail-fast, everything after the first confirmed finding is left out. */
  void reviewTotals(CampaignTotals totals, RunExecutor executor) throws InterruptedException {
    checks.addAll(TotalsChecks.listChecks(campaign.config(), totals));
    RuleCoverage.describeDisabledRules(build.target().getTarget().getProtocolProfile())
        .forEach(reason -> checks.add(new Check("rules off", Verdict.PASS, reason)));
    confirmGroups(
        FindingConfirmer.PendingGroup.listGroups(
            totals.getFindingGroups(), campaign, true, violatingRuns));
    if (inputs.earlierFindings() != null) {
      rerunFindings(inputs.earlierFindings());
    }
    for (Map.Entry<String, CampaignConfig> include : inputs.includes().entrySet()) {
      if (!isStopped()) {
        runInclude(include.getKey(), include.getValue().withInheritedIds(getInheritedIds()));
      }
    }
    if (!isStopped()) {
      campaign.config().policy().mutes().forEach(mute -> checkMute(mute.id()));
      sample.repeatRuns(executor, totals.getCompletedCount(), threadCount).ifPresent(checks::add);
      if (inputs.canary() != null) {
        checks.add(inputs.canary().checkCampaign(campaign.config(), threadCount));
      }
    }
  }

  private void checkMute(String findingId) {
    if (!seenIds.contains(findingId)) {
      checks.add(
          new Check(
              "mute of " + findingId, Verdict.PASS, "no finding of this campaign has that id"));
    } else if (!baseline.hasReference(findingId)) {
      checks.add(
          new Check(
              "mute of " + findingId,
              Verdict.PASS,
              "only its id was compared, because neither a baseline nor the output directory holds its first build"));
    }
  }

  CampaignReport createReport(
      CampaignTotals totals, ReplayCommands commands, Provenance provenance, Usage usage) {
    List<EarlierFinding> earlier =
        earlierById.values().stream()
            .map(
                finding ->
                    seenIds.contains(finding.id()) && finding.status() != FindingStatus.ONGOING
                        ? finding.withStatus(
                            FindingStatus.ONGOING,
                            "another run has the same cause, although " + finding.detail())
                        : finding)
            .toList();
    return new CampaignReport(
        campaign,
        totals,
        confirmer.getFindings(),
        inputs.earlierFindings() == null ? null : earlier,
        Stream.of(checks, baseline.getChecks(), confirmer.getFailures())
            .flatMap(List::stream)
            .toList(),
        commands,
        provenance,
        usage,
        time,
        isStopped()
            ? null
            : CoverageGaps.findGaps(build.target().listLibrarySites(), totals::hasFeature));
  }

  private void runInclude(String name, CampaignConfig config) throws InterruptedException {
    ViolatingRuns runs = new ViolatingRuns(config, baseline::isCompared);
    CampaignTotals totals =
        build.runLocally(
            config,
            threadCount,
            (current, round, results) -> {
              runs.addResults(results);
              return shouldContinue(current);
            });
    exemptSituations(totals);
    checks.addAll(
        TotalsChecks.listChecks(config, totals).stream()
            .map(check -> new Check(check.name() + " of " + name, check.verdict(), check.detail()))
            .toList());
    confirmGroups(
        FindingConfirmer.PendingGroup.listGroups(
            totals.getFindingGroups(), build.createCampaign(config), false, runs));
  }

  private void rerunFindings(List<FindingFile> files) throws InterruptedException {
    List<FindingConfirmer.PendingGroup> pendingGroups = new ArrayList<>();
    for (Future<FindingRerun.Result> future :
        Parallel.mapElements(
            files,
            threadCount,
            file ->
                WatchedTask.callWatched(
                    "the rerun of " + file.id(),
                    () ->
                        FindingRerun.rerunFinding(
                            build, file.withInheritedIds(getInheritedIds()))))) {
      try {
        FindingRerun.Result result = future.get();
        if (!result.errors().isEmpty()) {
          checks.add(
              new Check(
                  "rerun of " + result.earlier().id(), Verdict.ERROR, result.errors().get(0)));
        } else if (result.earlier().status() == FindingStatus.NOT_REPRODUCED
            && inputs.savedFindings().stream()
                .anyMatch(saved -> saved.path().equals(result.file().path()))) {
          checks.add(
              new Check(
                  "rerun of " + result.earlier().id(),
                  Verdict.INCONCLUSIVE,
                  result.file().path()
                      + " did not test its finding: "
                      + result.earlier().detail()
                      + "; update the file, or remove it from saved_findings"));
        }
        // Two files may hold one id; it is fixed only if both are.
        earlierById.merge(
            result.earlier().id(),
            result.earlier(),
            (first, second) -> first.status() == FindingStatus.FIXED ? second : first);
        pendingGroups.addAll(result.groups());
      } catch (ExecutionException exception) {
        checks.add(
            new Check(
                "earlier findings", Verdict.ERROR, "a rerun failed with " + exception.getCause()));
      }
    }
    confirmGroups(pendingGroups);
  }

  private void confirmGroups(List<FindingConfirmer.PendingGroup> pendingGroups)
      throws InterruptedException {
    List<FindingConfirmer.PendingGroup> unseen = new ArrayList<>();
    for (FindingConfirmer.PendingGroup pending : pendingGroups) {
      splitGroup(pending).stream()
          .filter(part -> seenIds.add(part.group().id()))
          .forEach(unseen::add);
    }
    if (!failFast) {
      confirmer.confirmGroups(unseen, threadCount);
      return;
    }
    for (FindingConfirmer.PendingGroup pending : unseen) {
      if (!isStopped()) {
        confirmer.confirmGroups(List.of(pending), 1);
      }
    }
  }

  private List<FindingConfirmer.PendingGroup> splitGroup(FindingConfirmer.PendingGroup pending)
      throws InterruptedException {
    try {
      return baseline.splitGroup(pending);
    } catch (IllegalStateException | IllegalArgumentException exception) {
      checks.add(
          new Check(
              "baseline of " + pending.group().id(),
              Verdict.ERROR,
              String.valueOf(exception.getMessage())));
      return List.of(pending);
    }
  }

  /** The planner does not load the target, so it cannot know what the claim level rules out. */
  private void exemptSituations(CampaignTotals totals) {
    if (!build.target().getTarget().getProtocolProfile().claimLevel().includes(ClaimLevel.VOTERS)) {
      totals.exemptSituation(Situation.VOTERS_CHANGED);
    }
  }

  private List<String> getInheritedIds() {
    return campaign.config().policy().inheritedIds();
  }

  private boolean isStopped() {
    return failFast
        && confirmer.getFindings().stream().anyMatch(finding -> !isMuted(finding.getId()));
  }

  private boolean isMuted(String findingId) {
    return campaign.config().policy().isMuted(findingId, LocalDate.ofInstant(time, ZoneOffset.UTC));
  }
}
