package io.crashpoint.campaign;

import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.feedback.CoverageGaps;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.RuleCoverage;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Check;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.Provenance;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.TotalsChecks;
import io.crashpoint.report.Usage;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Situation;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.triage.finding.FindingGroup;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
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

  private final int threadCount;
  private final boolean failFast;
  private final Instant time = Instant.now();
  private final DeterminismSample sample;
  private final Set<String> seenIds = new HashSet<>();
  private final List<Check> checks = new ArrayList<>();
  private final List<EarlierFinding> reruns = new ArrayList<>();

  CampaignReview(
      Build build,
      Campaign campaign,
      CampaignInputs inputs,
      FindingConfirmer confirmer,
      int threadCount,
      boolean failFast) {
    this.build = build;
    this.campaign = campaign;
    this.inputs = inputs;
    this.confirmer = confirmer;

    this.threadCount = threadCount;
    this.failFast = failFast;
    sample = new DeterminismSample(campaign.config().policy().repeatedRunCount());
  }

  void addResults(CampaignTotals totals, List<RunResult> results) {
    exemptSituations(totals);
    sample.addResults(results);
  }

  /** Returns whether a campaign goes on after the rounds in {@code totals}. */
  boolean shouldContinue(CampaignTotals totals) {
    return !failFast || totals.getFindingGroups().stream().allMatch(this::isMuted);
  }

  /** With --fail-fast, everything after the first confirmed finding is left out. */
  void reviewTotals(CampaignTotals totals, RunExecutor executor) throws InterruptedException {
    checks.addAll(TotalsChecks.listChecks(campaign.config(), totals));
    RuleCoverage.describeDisabledRules(build.target().getTarget().getProtocolProfile())
        .forEach(reason -> checks.add(new Check("rules off", Verdict.PASS, reason)));
    confirmGroups(
        FindingConfirmer.PendingGroup.listGroups(totals.getFindingGroups(), campaign, true));
    if (inputs.baseline() != null) {
      rerunFindings(inputs.baseline().findings());
    }
    for (Map.Entry<String, CampaignConfig> include : inputs.includes().entrySet()) {
      if (!isStopped()) {
        runInclude(include.getKey(), include.getValue());
      }
    }
    if (!isStopped()) {

      sample.repeatRuns(executor, totals.getCompletedCount(), threadCount).ifPresent(checks::add);
      if (inputs.canary() != null) {
        checks.add(inputs.canary().checkCampaign(campaign.config(), threadCount));
      }
    }
  }

  CampaignReport createReport(
      CampaignTotals totals, ReplayCommands commands, Provenance provenance, Usage usage) {

    return new CampaignReport(
        campaign,
        totals,
        confirmer.getFindings(),
        inputs.baseline() == null ? null : reruns,
        Stream.of(checks, confirmer.getFailures()).flatMap(List::stream).toList(),
        commands,
        provenance,
        usage,
        time,
        isStopped()
            ? null
            : CoverageGaps.findGaps(build.target().listLibrarySites(), totals::hasFeature));
  }

  private void runInclude(String name, CampaignConfig config) throws InterruptedException {

    CampaignTotals totals =
        InMemoryRunner.runLocally(
            build, config, threadCount, (current, round, results) -> shouldContinue(current));
    exemptSituations(totals);
    checks.addAll(
        TotalsChecks.listChecks(config, totals).stream()
            .map(check -> new Check(check.name() + " of " + name, check.verdict(), check.detail()))
            .toList());
    confirmGroups(
        FindingConfirmer.PendingGroup.listGroups(
            totals.getFindingGroups(), build.createCampaign(config), false));
  }

  private void rerunFindings(List<FindingFile> files) throws InterruptedException {
    List<FindingConfirmer.PendingGroup> pendingGroups = new ArrayList<>();
    int index = 0;
    for (Future<FindingRerun.Result> future :
        Parallel.mapElements(files, threadCount, file -> FindingRerun.rerunFinding(build, file))) {
      FindingFile file = files.get(index++);
      try {
        FindingRerun.Result result = future.get();
        checks.addAll(result.checks());
        reruns.add(result.earlier());
        result
            .groups()
            .forEach(
                group ->
                    pendingGroups.add(
                        new FindingConfirmer.PendingGroup(
                            group,
                            build.createCampaign(FindingRerun.createConfig(build, file)),
                            false)));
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
    List<FindingConfirmer.PendingGroup> unseen =
        pendingGroups.stream().filter(pending -> seenIds.add(pending.group().id())).toList();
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

  /** The planner does not load the target, so it cannot know what the claim level rules out. */
  private void exemptSituations(CampaignTotals totals) {
    if (!build.target().getTarget().getProtocolProfile().claimLevel().includes(ClaimLevel.VOTERS)) {
      totals.exemptSituation(Situation.VOTERS_CHANGED);
    }
  }

  private boolean isStopped() {
    return failFast
        && confirmer.getFindings().stream()
            .anyMatch(finding -> !isMuted(finding.finding().group()));
  }

  private boolean isMuted(FindingGroup group) {
    return campaign
        .config()
        .policy()
        .isMuted(group.id(), group.signature(), LocalDate.ofInstant(time, ZoneOffset.UTC));
  }
}
