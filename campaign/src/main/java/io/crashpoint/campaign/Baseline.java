package io.crashpoint.campaign;

import io.crashpoint.campaign.corpus.ChangedCode;
import io.crashpoint.campaign.reference.ReferenceBuilds;
import io.crashpoint.explorer.finding.FindingGroup;
import io.crashpoint.explorer.finding.FindingId;
import io.crashpoint.explorer.finding.ViolatingRuns;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Check;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Policy;
import io.crashpoint.trace.Digests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which violations of this build are findings of earlier builds. An edit does not change
 * the id of a finding whose scenario still shows it, and a new bug does not get that id just
 * because it has the same signature.
 */
final class Baseline {
  private final Build build;
  private final Policy policy;
  private final int threadCount;
  private final List<ReferenceBuilds.Reference> references;
  private final Set<String> changedMethods;
  private final List<Check> checks = new ArrayList<>();
  private final Map<String, Build> buildsById = new HashMap<>();

  /** For each run, its new finding ids by those in its result. */
  private final Map<Long, Map<String, String>> movedRuns = new HashMap<>();

  /** Without a baseline directory, muted findings have the references of the output directory. */
  Baseline(Build build, CampaignRequest request) throws IOException {
    this.build = build;
    policy = request.config().policy();
    threadCount = request.threadCount();
    Path directory = request.baselineDirectory();
    changedMethods =
        directory == null ? Set.of() : ChangedCode.listChangedMethods(build.bundle(), directory);
    references =
        directory != null
            ? readReferences(directory)
            : readReferences(request.previousDirectory()).stream().filter(this::hasMute).toList();
  }

  private static List<ReferenceBuilds.Reference> readReferences(@Nullable Path directory)
      throws IOException {
    return directory == null
        ? List.of()
        : ReferenceBuilds.readReferences(
            directory,
            directory.endsWith(OutputDirectory.PREVIOUS) ? directory.resolve("..") : directory);
  }

  private boolean hasMute(ReferenceBuilds.Reference reference) {
    return policy.findMute(reference.findingId()).isPresent();
  }

  boolean hasReference(String findingId) {
    return references.stream().anyMatch(reference -> reference.findingId().equals(findingId));
  }

  /** Returns the methods that have changed since the baseline, unless that has the finding too. */
  Set<String> listSuspectedChanges(String findingId) {
    return hasReference(findingId) ? Set.of() : changedMethods;
  }

  /** Returns whether {@code findingId} was first reported on another build. */
  boolean isCompared(String findingId) {
    return references.stream()
        .anyMatch(
            reference ->
                reference.findingId().equals(findingId) && !reference.buildId().equals(build.id()));
  }

  /** Returns the ids of the earlier findings that this build still shows, oldest first. */
  List<String> listInheritedIds() throws InterruptedException {
    return Parallel.filterElements(
            references,
            threadCount,
            "the rerun of an earlier finding",
            reference ->
                reference.buildId().equals(build.id())
                    || BuildComparison.isShown(
                        build,
                        ConfigReader.read(reference.locateFindingFile()),
                        reference.findingId()))
        .stream()
        .map(ReferenceBuilds.Reference::findingId)
        .toList();
  }

  /**
   * Divides the runs of {@code pending} among the earlier findings with its signature. A run
   * belongs to the oldest whose reference has its bug, and else to a new finding.
   */
  List<FindingConfirmer.PendingGroup> splitGroup(FindingConfirmer.PendingGroup pending)
      throws InterruptedException {
    FindingGroup group = pending.group();
    if (!isCompared(group.id())) {
      return List.of(pending);
    }
    String signature = FindingId.getSignature(group.id());
    List<ReferenceBuilds.Reference> candidates =
        references.stream()
            .dropWhile(reference -> !reference.findingId().equals(group.id()))
            .filter(reference -> FindingId.getSignature(reference.findingId()).equals(signature))
            .toList();
    ReferenceBuilds.Reference reference = candidates.get(0);
    BuildComparison comparison =
        new BuildComparison(pending.campaign(), build, loadReference(reference), group.id());
    Optional<BuildComparison.NewBug> newBug = comparison.findNewBug(pending.runs(), threadCount);
    if (newBug.isEmpty()) {
      return List.of(pending);
    }
    String newId =
        candidates.size() > 1
            ? candidates.get(1).findingId()
            : FindingId.replaceCodeHash(
                group.id(), Digests.combine(build.id().hashCode(), group.id().hashCode()));
    List<ViolatingRuns.Run> newRuns = newBug.get().runs();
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
    List<ViolatingRuns.Run> oldRuns =
        pending.runs().stream().filter(run -> !moved.contains(run)).toList();
    if (!oldRuns.isEmpty()) {
      groups.add(
          pending.withRuns(
              createGroup(oldRuns).withRunCount(group.runCount() - newRuns.size()),
              oldRuns,
              pending.condition()));
    }
    List<ViolatingRuns.Run> renamedRuns =
        newRuns.stream().map(run -> run.withFindingId(newId)).toList();
    groups.addAll(
        splitGroup(
            pending.withRuns(
                createGroup(renamedRuns).withExample(newBug.get().example().withId(newId)),
                renamedRuns,
                comparison::isPassedByEarlierBuild)));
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
    Map<String, Path> filesByFinding = new LinkedHashMap<>();
    report.findings().forEach(finding -> filesByFinding.put(finding.getId(), finding.file()));
    output.saveBuilds(
        build.bundle(),
        filesByFinding,
        references.stream()
            .filter(
                reference ->
                    filesByFinding.containsKey(reference.findingId()) || hasMute(reference))
            .toList());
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

  private static FindingGroup createGroup(List<ViolatingRuns.Run> runs) {
    return runs.stream()
        .map(run -> FindingGroup.create(run.finding(), run.runId(), run.profile()))
        .reduce(FindingGroup::mergeGroup)
        .orElseThrow();
  }
}
