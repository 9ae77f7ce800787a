package io.crashpoint.campaign.task;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.gate.FindingComparison;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.FindingOrigin;
import io.crashpoint.report.GateReport;
import io.crashpoint.report.TotalsChecks;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares each shrunk finding with the old build: by variants, and then, if some finding is still
 * unknown there, by a search of the old build.
 */
final class GateState {
  /** Below those of triage, since a comparison continues a finding that has waited longer. */
  private static final long FIRST_TASK_ID = -2_000_000_000;

  /** The old build's search has three times the runs, but at most this many more. */
  private static final long MAX_EXTRA_RUN_COUNT = 2_000;

  private static final String TIME_LIMIT_REASON = "--time-limit had passed";

  private record Subject(CampaignTask.Shrink source, String fileText, long traceDigest) {}

  private record OldSearch(SearchPlan plan, long runCount) {}

  private final TreeMap<String, FindingComparison> comparisonsById = new TreeMap<>();

  /** The findings whose comparison has not ended. */
  private final TreeMap<String, Subject> subjectsById = new TreeMap<>();

  private final TreeMap<String, Integer> searchIndexesById = new TreeMap<>();
  private final TreeMap<Integer, OldSearch> oldSearchesByIndex = new TreeMap<>();
  private long taskCount;

  /** Whether the old searches have ended early, at the time limit or with every finding. */
  private boolean searchesStopped;

  private boolean timedOut;

  List<NumberedTask> addShrunkFinding(CampaignTask.Shrink source, TaskOutput.Shrunk shrunk) {
    String id = source.group().id();
    FindingComparison comparison = new FindingComparison();
    Optional.ofNullable(shrunk.oldEvidence()).ifPresent(comparison::addOldEvidence);
    comparisonsById.put(id, comparison);
    subjectsById.put(
        id, new Subject(source, shrunk.finding().fileText(), shrunk.finding().traceDigest()));
    searchIndexesById.put(id, source.fromRerun() ? 0 : source.sourceIndex());
    return startRound(id);
  }

  List<NumberedTask> addComparison(CampaignTask.Compare task, TaskOutput output) {
    if (timedOut) {
      return List.of();
    }
    String id = task.source().group().id();
    FindingComparison comparison = Objects.requireNonNull(comparisonsById.get(id));
    if (output instanceof TaskOutput.Compared compared) {
      comparison.addBatch(compared.counts());
    } else {
      comparison.addFailedBatch(
          output instanceof TaskOutput.Failed failed ? failed.message() : TIME_LIMIT_REASON);
    }
    return startRound(id);
  }

  /** Ends every comparison and old search, and starts no other. */
  void stopAtTimeLimit() {
    timedOut = true;
    searchesStopped = true;
    List.copyOf(subjectsById.keySet()).forEach(this::startRound);
  }

  boolean hasTimedOut() {
    return timedOut;
  }

  /** Returns the runs of all variants on both builds, and of the old searches. */
  long countRuns() {
    return comparisonsById.values().stream()
            .mapToLong(comparison -> 2L * comparison.getCounts().pairCount())
            .sum()
        + oldSearchesByIndex.values().stream()
            .mapToLong(search -> search.plan().getTotals().getCompletedCount())
            .sum();
  }

  private List<NumberedTask> startRound(String id) {
    FindingComparison comparison = Objects.requireNonNull(comparisonsById.get(id));
    Subject subject = Objects.requireNonNull(subjectsById.get(id));
    if (timedOut) {
      comparison.abandonBatches(TIME_LIMIT_REASON);
    }
    List<NumberedTask> tasks = new ArrayList<>();
    for (int index : comparison.startRound()) {
      tasks.add(
          numberTask(
              new CampaignTask.Compare(
                  subject.source(), subject.fileText(), subject.traceDigest(), index)));
    }
    if (!comparison.hasOpenBatch()) {
      subjectsById.remove(id);
    }
    return tasks;
  }

  /**
   * Repeats on the old build each of {@code searches} that has a finding which is unknown there.
   * The caller has no further finding to shrink.
   */
  List<NumberedTask> startOldSearches(CampaignInputs inputs, List<SearchPlan> searches) {
    List<NumberedTask> tasks = new ArrayList<>();
    if (!subjectsById.isEmpty() || searchesStopped) {
      return tasks;
    }
    // A search that starts later must not depend on how far the others have come.
    for (String id : listUnknownIds(collectVariantIds())) {
      int index = Objects.requireNonNull(searchIndexesById.get(id));
      if (!oldSearchesByIndex.containsKey(index)) {
        long runCount = Math.max(1, searches.get(index).getTotals().getCompletedCount());
        OldSearch search =
            new OldSearch(new SearchPlan(), runCount + Math.min(2 * runCount, MAX_EXTRA_RUN_COUNT));
        oldSearchesByIndex.put(index, search);
        tasks.addAll(
            numberSearchTasks(index, search.plan().startSearch(createConfig(inputs, index))));
      }
    }
    return tasks;
  }

  List<NumberedTask> addOldSummary(CampaignInputs inputs, int searchIndex, SearchSummary summary) {
    if (searchesStopped) {
      return List.of();
    }
    SearchPlan plan = getOldSearch(searchIndex).plan();
    if (summary.end() == SearchSummary.End.STOPPED && !plan.isFinished()) {
      // A fleet's merge has no clock after the search, but its tasks stop at the limit.
      stopAtTimeLimit();
      return List.of();
    }
    CampaignConfig config = createConfig(inputs, searchIndex);
    SearchPlan.Update update = plan.addSummary(config, summary, group -> false);
    if (plan.isStopped()) {
      plan.finishSearch(config);
    }
    searchesStopped = !update.newGroups().isEmpty() && listUnknownIds(collectOldIds()).isEmpty();
    return searchesStopped ? List.of() : numberSearchTasks(searchIndex, update.tasks());
  }

  /** A sweep keeps its run count, which is only a limit. */
  private CampaignConfig createConfig(CampaignInputs inputs, int searchIndex) {
    CampaignConfig config = inputs.getSearchConfig(searchIndex);
    return config.isSweep()
        ? config
        : config.withOption(Option.RUNS, getOldSearch(searchIndex).runCount());
  }

  private OldSearch getOldSearch(int searchIndex) {
    return Objects.requireNonNull(oldSearchesByIndex.get(searchIndex));
  }

  /** Returns whether the tasks of the old search with {@code searchIndex} are needed no more. */
  boolean hasSearchEnded(int searchIndex) {
    return searchesStopped || getOldSearch(searchIndex).plan().isFinished();
  }

  boolean isIdle() {
    return subjectsById.isEmpty()
        && oldSearchesByIndex.keySet().stream().allMatch(this::hasSearchEnded);
  }

  /** {@code observedIds} are the findings of the new build's searches and reruns. */
  GateReport createReport(Gate gate, Set<String> observedIds) {
    Set<String> newIds = new HashSet<>(observedIds);
    comparisonsById
        .values()
        .forEach(comparison -> newIds.addAll(comparison.getCounts().newCountsById().keySet()));
    Set<String> oldIds = collectOldIds();
    SortedMap<String, FindingOrigin> originsById = new TreeMap<>();
    comparisonsById.forEach(
        (id, comparison) ->
            originsById.put(
                id, comparison.decideOrigin(oldIds.contains(id), newIds, findShortfall(id))));
    return new GateReport(gate.oldBuildId(), originsById);
  }

  /** A real library has a few undecided runs, so the old search may have a tenth of them. */
  private @Nullable String findShortfall(String id) {
    OldSearch search = oldSearchesByIndex.get(searchIndexesById.get(id));
    if (search == null || !search.plan().isFinished()) {
      return "the search of the old build did not end" + (timedOut ? " within --time-limit" : "");
    }
    CampaignTotals totals = search.plan().getTotals();
    long undecidedCount =
        totals.getPlannedCount()
            - totals.getRunCount(Verdict.PASS)
            - totals.getRunCount(Verdict.VIOLATION);
    return !search.plan().isStopped() && 10 * undecidedCount <= totals.getPlannedCount()
        ? null
        : "the search of the old build is incomplete: "
            + TotalsChecks.checkRuns("", totals).detail();
  }

  private List<String> listUnknownIds(Set<String> oldIds) {
    return comparisonsById.entrySet().stream()
        .filter(entry -> !entry.getValue().isPreExisting())
        .map(Map.Entry::getKey)
        .filter(id -> !oldIds.contains(id))
        .toList();
  }

  /** Returns the findings that the variants of any finding have shown on the old build. */
  private Set<String> collectVariantIds() {
    Set<String> ids = new HashSet<>();
    for (FindingComparison comparison : comparisonsById.values()) {
      ids.addAll(comparison.getCounts().oldCountsById().keySet());
    }
    return ids;
  }

  private Set<String> collectOldIds() {
    Set<String> ids = collectVariantIds();
    for (OldSearch search : oldSearchesByIndex.values()) {
      search.plan().getTotals().getFindingGroups().forEach(group -> ids.add(group.id()));
    }
    return ids;
  }

  private List<NumberedTask> numberSearchTasks(int searchIndex, List<SearchTask> tasks) {
    return tasks.stream()
        .map(task -> numberTask(new CampaignTask.SearchOld(searchIndex, task)))
        .toList();
  }

  private NumberedTask numberTask(CampaignTask task) {
    return new NumberedTask(FIRST_TASK_ID + taskCount++, task, null);
  }
}
