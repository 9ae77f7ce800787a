package io.crashpoint.campaign;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.finding.CodeLocation;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.explorer.finding.FindingGroup;
import io.crashpoint.explorer.finding.ViolatingRuns;
import io.crashpoint.explorer.location.PreemptionTrial;
import io.crashpoint.explorer.location.SuspectRanker;
import io.crashpoint.explorer.shrink.Shrinker;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Check;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.sandbox.threads.SimulationThreads;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.function.Predicate;

/** Shrinks groups of violations, and confirms each by replaying its finding file in a fresh JVM. */
final class FindingConfirmer {
  /**
   * A group that is not yet shrunk.
   *
   * @param campaign the one whose seeds it holds
   * @param isMain whether that is the campaign that the user asked for, and not an included or
   *     rerun file
   * @param condition what the shrunk scenario must satisfy, so that it shows no older bug
   */
  record PendingGroup(
      FindingGroup group,
      Campaign campaign,
      boolean isMain,
      List<ViolatingRuns.Run> runs,
      Predicate<Scenario> condition) {
    static List<PendingGroup> listGroups(
        Collection<FindingGroup> groups, Campaign campaign, boolean isMain, ViolatingRuns runs) {
      return groups.stream()
          .map(
              group ->
                  new PendingGroup(
                      group, campaign, isMain, runs.listRuns(group.id()), scenario -> true))
          .toList();
    }

    PendingGroup withRuns(
        FindingGroup part, List<ViolatingRuns.Run> partRuns, Predicate<Scenario> partCondition) {
      return new PendingGroup(part, campaign, isMain, partRuns, partCondition);
    }
  }

  /** The unshrunk runs whose code is compared with that of passing runs. */
  private static final int MAX_COMPARED_RUN_COUNT = 8;

  private final Build build;
  private final Baseline baseline;
  private final ReplayCommands commands;
  private final Path findingsDirectory;
  private final DoubleAdder childCpuSeconds = new DoubleAdder();
  private final List<ReportedFinding> findings = new ArrayList<>();
  private final List<Check> failures = new ArrayList<>();

  FindingConfirmer(
      Build build, Baseline baseline, ReplayCommands commands, Path findingsDirectory) {
    this.build = build;
    this.baseline = baseline;
    this.commands = commands;
    this.findingsDirectory = findingsDirectory;
  }

  /** Confirms {@code pendingGroups}, whose ids must differ, and writes a file for each finding. */
  void confirmGroups(List<PendingGroup> pendingGroups, int threadCount)
      throws InterruptedException {
    List<Future<ReportedFinding>> futures =
        Parallel.mapElements(pendingGroups, threadCount, this::confirmGroup);
    for (int index = 0; index < pendingGroups.size(); index++) {
      FindingGroup group = pendingGroups.get(index).group();
      try {
        findings.add(futures.get(index).get());
      } catch (ExecutionException exception) {
        failures.add(
            new Check(
                "replay of " + group.id(),
                Verdict.ERROR,
                "the violation of seed "
                    + group.example().seed()
                    + " is not reported as a finding: "
                    + exception.getCause()));
      }
    }
  }

  private record ShrunkFinding(
      Finding finding, List<CodeLocation> suspectedLocations, double cpuSeconds) {}

  private ShrunkFinding shrinkGroup(PendingGroup pending) {
    long startNanos = SimulationThreads.getCpuNanos();
    RunExecutor executor = new RunExecutor(pending.campaign(), build.target());
    ScenarioFactory factory = executor.getScenarioFactory();
    List<RunFinding> runs = pending.runs().stream().map(ViolatingRuns.Run::finding).toList();
    Finding finding =
        PreemptionTrial.addPreemptions(
            build.target(),
            Shrinker.shrinkGroup(executor, pending.group(), runs, pending.condition()));
    List<Scenario> otherRuns =
        runs.stream()
            .sorted(Comparator.comparingLong(RunFinding::eventCount))
            .limit(MAX_COMPARED_RUN_COUNT)
            .map(run -> run.createScenario(factory))
            .toList();
    return new ShrunkFinding(
        finding,
        SuspectRanker.rankLocations(
            build.target(),
            factory,
            finding,
            otherRuns,
            baseline.listSuspectedChanges(pending.group().id())),
        (SimulationThreads.getCpuNanos() - startNanos) / 1e9);
  }

  private ReportedFinding confirmGroup(PendingGroup pending)
      throws IOException, InterruptedException {
    ShrunkFinding shrunk = WatchedTask.callWatched("shrinking", () -> shrinkGroup(pending));
    Finding finding = shrunk.finding();
    Path file = Files.createDirectories(findingsDirectory).resolve(finding.group().id() + ".yaml");
    if (!pending.isMain()) {
      finding = replaceSeed(finding, pending.campaign());
    }
    // Concurrent JUnit tests share findingsDirectory, and may find the same id.
    Path unconfirmed =
        Files.writeString(
            file.resolveSibling(UUID.randomUUID() + ".unconfirmed"),
            finding.formatFile(pending.campaign()));
    try {
      Evidence evidence = replayFinding(finding, unconfirmed);
      Files.move(unconfirmed, file, StandardCopyOption.ATOMIC_MOVE);
      List<String> logLines = evidence.log().formatLines();
      if (!logLines.isEmpty()) {
        Files.write(file.resolveSibling(finding.group().id() + ".log"), logLines);
      }
      return new ReportedFinding(
          finding,
          shrunk.suspectedLocations(),
          evidence,
          file,
          pending.isMain() ? commands.configFile() : file,
          commands.formatFileCommand(file),
          shrunk.cpuSeconds());
    } finally {
      Files.deleteIfExists(unconfirmed);
    }
  }

  /** Returns {@code finding} with a seed whose configuration is the finding's own file. */
  private Finding replaceSeed(Finding finding, Campaign campaign) {
    CampaignConfig config = ConfigReader.parse(finding.group().id(), finding.formatFile(campaign));
    String seed =
        new ScenarioFactory(
                config, build.target().getTarget(), build.target().getEarlierTargets(), build.id())
            .formatSeed(Schedule.createFresh(0, 0));
    return new Finding(
        finding.group(),
        finding.cause(),
        seed,
        finding.scenario(),
        finding.violation(),
        finding.traceDigest(),
        finding.mildestModel(),
        finding.faultCount());
  }

  private Evidence replayFinding(Finding finding, Path file)
      throws IOException, InterruptedException {
    FreshReplay.Result replay = FreshReplay.replayFile(file, build.bundle());
    childCpuSeconds.add(replay.cpuSeconds());
    Evidence evidence =
        build.collectEvidence(finding.scenario(), (node, incarnation, sequence, event) -> {});
    String expectedDigest = RunResult.formatDigest(finding.traceDigest());
    if (!replay.traceDigest().equals(expectedDigest)
        || evidence.outcome().traceDigest() != finding.traceDigest()) {
      throw new IllegalStateException(
          "expected trace digest "
              + expectedDigest
              + ", but a fresh JVM gave "
              + replay.traceDigest()
              + " and this JVM "
              + RunResult.formatDigest(evidence.outcome().traceDigest())
              + "; the target is not deterministic");
    }
    return evidence;
  }

  /** Returns the confirmed findings, most severe first. */
  List<ReportedFinding> getFindings() {
    return findings.stream().sorted(Comparator.comparing(ReportedFinding::getRule)).toList();
  }

  /** Returns a failed check for each group that was not confirmed. */
  List<Check> getFailures() {
    return List.copyOf(failures);
  }

  double getChildCpuSeconds() {
    return childCpuSeconds.sum();
  }
}
