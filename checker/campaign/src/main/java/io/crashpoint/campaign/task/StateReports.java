package io.crashpoint.campaign.task;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RecordingCheck;
import io.crashpoint.campaign.finding.ShrunkFinding;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.feedback.UncoveredSites;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.model.Severity;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Check;
import io.crashpoint.report.CheckCoverage;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.Formats;
import io.crashpoint.report.GateReport;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.TotalsChecks;
import io.crashpoint.report.Usage;
import io.crashpoint.report.terminal.ViolationText;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.groups.GroupSupport;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.coverage.CoverageTable;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import io.crashpoint.triage.finding.FindingGroup;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Turns a {@link CampaignState} into its progress, or its report. */
public final class StateReports {
  private StateReports() {}

  public static CampaignProgress createProgress(CampaignInputs inputs, CampaignState state) {
    CampaignConfig config = inputs.config();
    CampaignTotals totals = state.getMainSearch().getTotals();
    return new CampaignProgress(
        totals.getCompletedCount(),
        config.isSweep() || config.isOpenEnded() ? 0 : config.getRequiredRunCount(),
        totals.getFullSizeCount(),
        totals.getRunCount(Verdict.VIOLATION),
        totals.getRunCount(Verdict.ERROR) + totals.getRunCount(Verdict.INCONCLUSIVE),
        totals.getRecoveredStateCount(),
        state.getGate().countRuns(),
        describeFindings(inputs, state.getTriage(), totals));
  }

  /** A confirmed finding has the message and the seed that the report gives it. */
  private static List<FindingProgress> describeFindings(
      CampaignInputs inputs, TriageState triage, CampaignTotals totals) {
    List<Map.Entry<Severity, FindingGroup>> groups =
        triage.listGroups(totals).stream()
            .map(group -> Map.entry(group.getSeverity(), group))
            .sorted(Map.Entry.comparingByKey())
            .toList();
    List<FindingProgress> findings = new ArrayList<>();
    // The report of --fail-fast follows at once, and a gate has not yet compared the finding.
    int remainingCount = inputs.refinesFindings() ? ViolationText.MAX_EXPLAINED_COUNT : 0;
    for (Map.Entry<Severity, FindingGroup> entry : groups) {
      FindingGroup group = entry.getValue();
      ShrunkFinding confirmed = triage.findConfirmed(group.id());
      boolean isMuted = inputs.gate() == null && inputs.isMuted(group.example());
      String replayCommand = null;
      // Any other seed needs the finding's file, which only the report writes.
      if (confirmed != null && !confirmed.ownConfig() && !isMuted && remainingCount-- > 0) {
        replayCommand = inputs.commands().formatSeedCommand(confirmed.seed());
      }
      findings.add(
          new FindingProgress(
              group.id(),
              ValueType.formatName(entry.getKey()),
              confirmed == null ? group.violation().message() : confirmed.message(),
              confirmed == null ? group.example().seed() : confirmed.seed(),
              group.runCount(),
              isMuted,
              confirmed != null,
              replayCommand));
    }
    return findings;
  }

  /** Reads {@code usage} last, since the sites of a large library take seconds to list. */
  public static CampaignReport createReport(
      Build build, CampaignInputs inputs, CampaignState state, Supplier<Usage> usage) {
    SearchPlan search = state.getMainSearch();
    List<Check> checks =
        new ArrayList<>(TotalsChecks.listChecks(inputs.config(), search.getTotals()));
    List<EarlierFinding> earlierFindings =
        addObservations(build, inputs, state, collectReruns(inputs, state, checks));
    for (int index = 1; index < state.listSearches().size(); index++) {
      if (state.hasFailedFast() && !state.listSearches().get(index).isFinished()) {
        continue;
      }
      String name = List.copyOf(inputs.includes().keySet()).get(index - 1);
      for (Check check :
          TotalsChecks.listChecks(
              inputs.getSearchConfig(index), state.listSearches().get(index).getTotals())) {
        checks.add(new Check(check.name() + " of " + name, check.verdict(), check.detail()));
      }
    }
    for (int index = 0; index < state.listSearches().size(); index++) {
      if (state.listSearches().get(index).getTotals().getVerdict() == Verdict.PASS) {
        RecordingCheck.findShortfall(build, inputs.getSearchConfig(index))
            .ifPresent(reason -> checks.add(new Check("finding", Verdict.INCONCLUSIVE, reason)));
      }
    }
    checkDeterminism(state).ifPresent(checks::add);
    Optional.ofNullable(state.getCanaryCheck()).ifPresent(checks::add);
    List<ReportedFinding> findings = collectFindings(inputs, state, checks);
    Gate gate = inputs.gate();
    GateReport gateReport = null;
    if (gate != null) {
      gateReport =
          state
              .getGate()
              .createReport(
                  gate,
                  state.listObservedFindings().stream()
                      .map(found -> found.group().id())
                      .collect(Collectors.toSet()));
      checks.add(gateReport.createCheck());
    }
    UncoveredSites uncoveredSites =
        state.hasFailedFast()
            ? null
            : UncoveredSites.findSites(build.target().listLibrarySites(), search::hasFeature);
    var checkCoverage =
        new CheckCoverage(
            CoverageTable.listRows(build.target(), search.getTotals()::getPreconditionCount),
            GroupSupport.listExclusions(inputs.config().profiles(), build.target().getTarget()));
    return new CampaignReport(
        build.createCampaign(inputs.config()),
        search.getTotals(),
        findings,
        inputs.baseline() == null ? null : earlierFindings,
        checks,
        inputs.commands(),
        inputs.provenance(),
        usage.get(),
        Instant.ofEpochMilli(inputs.startTimeMillis()),
        uncoveredSites,
        checkCoverage,
        gateReport,
        inputs.tracking());
  }

  private static List<EarlierFinding> collectReruns(
      CampaignInputs inputs, CampaignState state, List<Check> checks) {
    List<EarlierFinding> earlierFindings = new ArrayList<>();
    for (int index = 0; index < inputs.listEarlierFindings().size(); index++) {
      TaskOutput output = state.getRerunOutput(index);
      if (output instanceof TaskOutput.Reran reran) {
        checks.addAll(reran.result().checks());
        if (!reran.result().skipped()) {
          earlierFindings.add(reran.result().earlier());
        }
        continue;
      }
      FindingFile file = inputs.listEarlierFindings().get(index);
      Check check =
          output instanceof TaskOutput.Failed failed
              ? new Check("earlier findings", Verdict.ERROR, "a rerun failed: " + failed.message())
              : new Check(
                  FindingRerun.PROFILE_PREFIX + file.id(),
                  Verdict.INCONCLUSIVE,
                  "its rerun did not end within --time-limit");
      checks.add(check);
      // Another part may have shown the finding, but cannot show its absence.
      earlierFindings.add(
          state
              .findRerunResult(index)
              .map(FindingRerun.Result::earlier)
              .filter(earlier -> earlier.status() == FindingStatus.ONGOING)
              .orElseGet(() -> file.createUnreproduced(check.detail())));
    }
    return earlierFindings;
  }

  /**
   * A finding that only another run shows is ongoing. Without a confirmed file, it is carried with
   * the scenario of that run, since the next rerun of its own would read as a fix.
   */
  private static List<EarlierFinding> addObservations(
      Build build, CampaignInputs inputs, CampaignState state, List<EarlierFinding> reruns) {
    Map<String, CampaignTask.Shrink> observedById = new LinkedHashMap<>();
    state
        .listObservedFindings()
        .forEach(found -> observedById.putIfAbsent(found.group().id(), found));
    List<EarlierFinding> carried = new ArrayList<>();
    for (EarlierFinding rerun : reruns) {
      CampaignTask.Shrink observed = observedById.get(rerun.id());
      carried.add(
          observed != null
                  && rerun.status() != FindingStatus.ONGOING
                  && state.getTriage().findConfirmed(rerun.id()) == null
              ? rerun.withBaselineText(formatExample(build, inputs, observed))
              : rerun);
    }
    // A gate reports a finding that an earlier change has fixed only if it is back.
    inputs.tracking().fixedFiles().stream()
        .filter(file -> inputs.gate() != null && !observedById.containsKey(file.id()))
        .forEach(file -> carried.removeIf(earlier -> earlier.id().equals(file.id())));
    return EarlierFinding.mergeReruns(carried, List.copyOf(observedById.keySet()));
  }

  private static String formatExample(
      Build build, CampaignInputs inputs, CampaignTask.Shrink observed) {
    return observed
        .group()
        .example()
        .formatFile(
            build.createFactory(observed.findConfig(build, inputs)),
            build.bundle().name(),
            build.describeOrigin());
  }

  private static List<ReportedFinding> collectFindings(
      CampaignInputs inputs, CampaignState state, List<Check> checks) {
    checks.addAll(state.getTriage().listFailures());
    List<ReportedFinding> findings = new ArrayList<>();
    for (FindingGroup group : state.getTriage().listGroups(state.getMainSearch().getTotals())) {
      ShrunkFinding shrunk = state.getTriage().findConfirmed(group.id());
      if (shrunk != null) {
        findings.add(
            shrunk.createReportedFinding(group, inputs.commands(), inputs.findingsDirectory()));
      }
    }
    return findings;
  }

  private static Optional<Check> checkDeterminism(CampaignState state) {
    List<String> differences = state.listDifferences();
    if (!differences.isEmpty()) {
      return Optional.of(
          new Check(
              "determinism",
              Verdict.ERROR,
              Formats.formatCount(differences.size(), "repetition")
                  + " differed: "
                  + differences.get(0)));
    }
    if (state.getOverdueRepetitionCount() > 0) {
      return Optional.of(
          new Check(
              "determinism",
              Verdict.INCONCLUSIVE,
              Formats.formatCount(state.getOverdueRepetitionCount(), "repetition")
                  + " did not end in time; raise --time-limit, or lower require.repeated_runs"));
    }
    int runCount = state.getMainSearch().getTotals().listSampledRuns().size();
    return runCount == 0 || state.hasFailedFast()
        ? Optional.empty()
        : Optional.of(
            new Check(
                "determinism",
                Verdict.PASS,
                Formats.formatCount(runCount, "repeated run") + " gave the same trace"));
  }
}
