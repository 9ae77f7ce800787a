package io.crashpoint.cli;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.Finding;
import io.crashpoint.explorer.FindingGroup;
import io.crashpoint.explorer.RunExecutor;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.Shrinker;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.evidence.Evidence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.DoubleAdder;

/** Shrinks groups of violations, and confirms each by replaying its finding file in a fresh JVM. */
final class FindingConfirmer {
  private final Build build;
  private final Campaign campaign;
  private final ReplayCommands commands;
  private final Path outputDirectory;
  private final DoubleAdder childCpuSeconds = new DoubleAdder();
  private final List<String> problems = new ArrayList<>();

  FindingConfirmer(Build build, Campaign campaign, ReplayCommands commands, Path outputDirectory) {
    this.build = build;
    this.campaign = campaign;
    this.commands = commands;
    this.outputDirectory = outputDirectory;
  }

  /** Returns the confirmed findings, and writes a file for each. */
  List<ReportedFinding> confirmGroups(
      RunExecutor executor, List<FindingGroup> groups, int threadCount)
      throws InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(threadCount);
    List<Future<ReportedFinding>> futures =
        groups.stream()
            .map(group -> pool.submit(() -> confirmFinding(Shrinker.shrinkGroup(executor, group))))
            .toList();
    pool.shutdown();
    List<ReportedFinding> findings = new ArrayList<>();
    for (int index = 0; index < groups.size(); index++) {
      try {
        findings.add(futures.get(index).get());
      } catch (ExecutionException exception) {
        problems.add(
            groups.get(index).id()
                + " (seed "
                + groups.get(index).example().seed()
                + ") is not reported as a finding: "
                + exception.getCause());
      }
    }
    return findings;
  }

  /** Returns the first group that can be confirmed, as a list of at most one finding. */
  List<ReportedFinding> confirmFirstGroup(RunExecutor executor, List<FindingGroup> groups)
      throws InterruptedException {
    for (FindingGroup group : groups) {
      List<ReportedFinding> findings = confirmGroups(executor, List.of(group), 1);
      if (!findings.isEmpty()) {
        return findings;
      }
    }
    return List.of();
  }

  private ReportedFinding confirmFinding(Finding finding) throws IOException, InterruptedException {
    Path file = OutputDirectory.locateFinding(outputDirectory, finding.group().id());
    Path unconfirmed =
        Files.writeString(
            file.resolveSibling(finding.group().id() + ".unconfirmed"),
            finding.formatFile(campaign));
    try {
      FreshReplay.Result replay =
          FreshReplay.replayFile(unconfirmed, campaign.target(), build.libraryOverrides());
      childCpuSeconds.add(replay.cpuSeconds());
      Evidence evidence =
          build.collectEvidence(finding.scenario(), (node, incarnation, sequence, event) -> {});
      String expectedDigest = RunResult.formatDigest(finding.traceDigest());
      if (!replay.findingId().equals(finding.group().id())
          || !replay.traceDigest().equals(expectedDigest)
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
      Files.move(unconfirmed, file, StandardCopyOption.ATOMIC_MOVE);
      return new ReportedFinding(finding, evidence, commands.formatFileCommand(file));
    } finally {
      Files.deleteIfExists(unconfirmed);
    }
  }

  /** Returns why groups were not confirmed. */
  List<String> getProblems() {
    return List.copyOf(problems);
  }

  double getChildCpuSeconds() {
    return childCpuSeconds.sum();
  }
}
