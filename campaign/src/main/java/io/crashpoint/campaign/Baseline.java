package io.crashpoint.campaign;

import io.crashpoint.campaign.reference.ReferenceBuilds;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.attribution.Attributor;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.explorer.finding.FindingGroup;
import io.crashpoint.explorer.finding.FindingId;
import io.crashpoint.explorer.finding.ViolatingRuns;
import io.crashpoint.explorer.shrink.Shrinker;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Check;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Digests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which violations of this build are the findings of the baseline. An edit does not change
 * the id of a finding whose scenario still shows it, and a new bug does not get that id just
 * because it has the same signature.
 */
final class Baseline {
  private static final int MAX_TESTED_RUN_COUNT = 3;
  private static final int VARIANT_COUNT = 100;

  private final Build build;
  private final List<ReferenceBuilds.Reference> references;

  private final List<Check> checks = new ArrayList<>();
  private final Map<String, Build> buildsById = new HashMap<>();

  /** For each run, its new finding ids by those in its result. */
  private final Map<Long, Map<String, String>> movedRuns = new HashMap<>();

  /** {@code directory} is null if the campaign has no baseline. */
  Baseline(Build build, @Nullable Path directory) throws IOException {
    this.build = build;
    references =
        directory == null
            ? List.of()
            : ReferenceBuilds.readReferences(
                directory,
                directory.endsWith(OutputDirectory.PREVIOUS) ? directory.resolve("..") : directory);
  }

  /** Returns the ids of the baseline's findings that this build still shows, oldest first. */
  List<String> listInheritedIds(List<FindingFile> files, int threadCount)
      throws InterruptedException {
    List<FindingFile> ordered =
        references.stream()
            .flatMap(
                reference ->
                    files.stream().filter(file -> file.id().equals(reference.findingId())).limit(1))
            .toList();
    return Parallel.filterElements(
            ordered,
            threadCount,
            "the rerun of a finding of the baseline",
            file -> isShown(build, file.config(), file.id()))
        .stream()
        .map(FindingFile::id)
        .toList();
  }

  /**
   * Returns whether the scenario of {@code finding}, or one of its variants, shows it on {@code
   * tested}.
   */
  private static boolean isShown(Build tested, CampaignConfig finding, String findingId) {
    try {
      RecordedScenario recorded = new RecordedScenario(tested, finding, "baseline");
      ScenarioVariants variants = new ScenarioVariants(recorded);
      return Stream.concat(
              Stream.of(recorded.createScenario(recorded.getSchedule())),
              Stream.generate(variants::drawVariant).limit(VARIANT_COUNT))
          .anyMatch(scenario -> Attributor.showsCause(tested.target(), scenario, findingId));
    } catch (IllegalArgumentException | IllegalStateException exception) {
      // A scenario that cannot run, such as one with an unknown setting, shows no known bug.
      return false;
    }
  }

  private static boolean isViolated(Build tested, Scenario scenario) {
    try {
      return Simulation.runScenario(tested.target(), scenario, RunListener.NONE).violation()
          != null;
    } catch (IllegalArgumentException | IllegalStateException exception) {
      return false;
    }
  }

  /**
   * An edit that only shifts the schedule also makes runs pass, but not all variants of a shrunk
   * one.
   */
  private boolean isNewBug(Campaign campaign, FindingGroup group, Build earlier) {
    Finding shrunk = Shrinker.shrinkGroup(new RunExecutor(campaign, build.target()), group);
    return !isShown(
        earlier, ConfigReader.parse(group.id(), shrunk.formatFile(campaign)), group.id());
  }

  /**
   * Divides the {@code runs} of {@code group} among the baseline's findings with its signature. A
   * run belongs to the oldest on whose reference it fails too, and else to a new finding.
   */
  List<FindingConfirmer.PendingGroup> splitGroup(
      FindingConfirmer.PendingGroup pending, int threadCount) throws InterruptedException {
    FindingGroup group = pending.group();
    Campaign campaign = pending.campaign();
    List<ViolatingRuns.Run> runs = pending.runs();
    String signature = FindingId.getSignature(group.id());
    List<ReferenceBuilds.Reference> candidates =
        references.stream()
            .dropWhile(reference -> !reference.findingId().equals(group.id()))
            .filter(reference -> FindingId.getSignature(reference.findingId()).equals(signature))
            .toList();
    if (candidates.isEmpty() || candidates.get(0).buildId().equals(build.id())) {
      return List.of(pending);
    }
    ReferenceBuilds.Reference reference = candidates.get(0);
    String newId =
        candidates.size() > 1
            ? candidates.get(1).findingId()
            : FindingId.replaceCodeHash(
                group.id(), Digests.combine(build.id().hashCode(), group.id().hashCode()));
    Build earlier = loadReference(reference);
    Predicate<Scenario> passedEarlier = scenario -> !isViolated(earlier, scenario);
    ScenarioFactory factory = new RunExecutor(campaign, build.target()).getScenarioFactory();
    List<ViolatingRuns.Run> newRuns =
        Parallel.filterElements(
            runs,
            threadCount,
            "a run on the baseline's build",
            run -> passedEarlier.test(run.finding().createScenario(factory)));
    List<FindingGroup> shortestRuns =
        newRuns.stream()
            .sorted(Comparator.comparingLong(run -> run.finding().eventCount()))
            .limit(MAX_TESTED_RUN_COUNT)
            .map(run -> createGroup(newId, List.of(run)))
            .toList();
    List<FindingGroup> proofs =
        Parallel.filterElements(
            shortestRuns,
            threadCount,
            "a comparison with the baseline's build",
            run -> isNewBug(campaign, run, earlier));
    if (proofs.isEmpty()) {
      return List.of(pending);
    }

    checks.add(
        new Check(
            "baseline of " + newId,
            Verdict.PASS,
            "it has the signature of "
                + group.id()
                + ", but is not shown by that finding's build, "
                + reference.buildId()));
    if (pending.isMain()) {
      newRuns.forEach(
          run ->
              movedRuns
                  .computeIfAbsent(run.runId(), runId -> new HashMap<>())
                  .put(run.finding().id(), newId));
    }
    List<FindingConfirmer.PendingGroup> groups = new ArrayList<>();
    Set<ViolatingRuns.Run> moved = new HashSet<>(newRuns);
    List<ViolatingRuns.Run> oldRuns = runs.stream().filter(run -> !moved.contains(run)).toList();
    if (!oldRuns.isEmpty()) {
      groups.add(
          pending.withRuns(
              createGroup(group.id(), oldRuns).withRunCount(group.runCount() - newRuns.size()),
              oldRuns,
              pending.condition()));
    }
    groups.addAll(
        splitGroup(
            pending.withRuns(
                createGroup(newId, newRuns).withExample(proofs.get(0).example()),
                newRuns,
                passedEarlier),
            threadCount));
    return groups;
  }

  List<Check> getChecks() {
    return checks;
  }

  /**
   * Writes what the next campaign needs, and the ids of the runs that {@link #splitGroup} moved.
   */
  void saveReferences(OutputDirectory output, CampaignReport report) throws IOException {
    output.replaceFindingIds(movedRuns);
    output.saveBuilds(
        build.bundle(),
        report.findings().stream().map(ReportedFinding::getId).toList(),
        references);
  }

  private Build loadReference(ReferenceBuilds.Reference reference) {
    return buildsById.computeIfAbsent(
        reference.buildId(),
        buildId ->
            Build.loadBuild(
                reference.locateBundle().withEarlierJars(build.bundle().earlierJars())));
  }

  void closeBuilds() {
    buildsById.values().forEach(Build::close);
  }

  private static FindingGroup createGroup(String id, List<ViolatingRuns.Run> runs) {
    return runs.stream()
        .map(run -> FindingGroup.create(run.finding().withId(id), run.runId(), run.profile()))
        .reduce(FindingGroup::mergeGroup)
        .orElseThrow();
  }
}
