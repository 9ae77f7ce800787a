package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a campaign in rounds. A fixed number of rounds, the lag, is open at any time; closing the
 * oldest plans the next. So the plan is a function of the campaign and the results alone, whatever
 * order they arrive in, and feeding stored results to a new planner rebuilds it.
 */
public final class Planner {
  /** Rounds grow so that this fraction of the runs planned so far is open at once. */
  private static final int OPEN_FRACTION_DIVISOR = 3;

  private static final long MAX_PARENT_EVENT_COUNT = 100_000;

  private final CampaignConfig config;
  private final CoverageMap coverage = new CoverageMap();
  private final CoverageLimit coverageLimit =
      new CoverageLimit(coverage, CoverageLimit.MAX_KEY_COUNT);
  private final CampaignTotals totals;
  private final ArrayDeque<Round> openRounds = new ArrayDeque<>();
  private final List<ProfileQueue> queues;
  private final EnlargementQueue enlargements;
  private final long[] profileCredits;
  private int roundCount;
  private long plannedCount;

  public Planner(Campaign campaign) {
    config = campaign.config();
    totals = new CampaignTotals(config, coverage);
    queues =
        IntStream.range(0, config.profiles().size())
            .mapToObj(index -> new ProfileQueue(campaign.config(), index))
            .toList();
    enlargements = new EnlargementQueue(config.getLong(Option.ENLARGED_PERCENT));
    profileCredits = new long[queues.size()];
    for (int index = 0; index < config.getInt(Option.ROUND_LAG); index++) {
      planRound(new long[0]);
    }
  }

  /** Returns the rounds that are planned and not closed, oldest first. */
  public List<Round> getOpenRounds() {
    return List.copyOf(openRounds);
  }

  /** Returns whether no run is open and none will be planned. */
  public boolean isFinished() {
    return openRounds.stream().allMatch(round -> round.tasks().isEmpty());
  }

  /** Returns the features of all planned rounds, for runs in this process. */
  public CoverageMap getCoverageMap() {
    return coverage;
  }

  /** Returns the totals of the closed rounds. */
  public CampaignTotals getTotals() {
    return totals;
  }

  /**
   * Closes the oldest open round with its {@code results}, in run id order, and returns the round
   * that this plans.
   */
  public Round closeRound(List<RunResult> results) {
    Round closed = openRounds.element();
    if (!results.stream()
        .map(RunResult::runId)
        .toList()
        .equals(closed.tasks().stream().map(RunTask::runId).toList())) {
      throw new IllegalArgumentException(
          "results must hold exactly the "
              + closed.tasks().size()
              + " runs of round "
              + closed.index()
              + ", in order");
    }
    openRounds.remove();
    Round planned = planRound(addResults(closed.tasks(), results));
    totals.setProgress(
        plannedCount,
        isFinished() && (!config.isSweep() || queues.stream().allMatch(ProfileQueue::isCovered)));
    return planned;
  }

  /**
   * Counts the {@code results} of some open {@code tasks} of a campaign that closes no further
   * round.
   */
  public void addFinalResults(List<RunTask> tasks, List<RunResult> results) {
    addResults(tasks, results);
    totals.setProgress(plannedCount, false);
  }

  /** Returns the keys that {@code results} add to the coverage. */
  private long[] addResults(List<RunTask> tasks, List<RunResult> results) {
    LongStream.Builder newKeys = LongStream.builder();
    for (int index = 0; index < results.size(); index++) {
      RunTask task = tasks.get(index);
      RunResult result = results.get(index);
      for (long key : result.probedKeys()) {
        addKey(key, newKeys);
      }
      if (result.violation() != null) {
        addKey(Feature.createFinding(result.findingId()).toKey(), newKeys);
      }
      int newStateCount = 0;
      for (CorpusCandidate candidate : result.corpusCandidates()) {
        newStateCount +=
            addCorpusCandidate(task.schedule(), candidate, isCostly(task, result), newKeys);
      }
      boolean newSite = false;
      for (long key : result.feedback().siteKeys()) {
        newSite |= addKey(key, newKeys).isNew();
      }
      enlargements.addResult(result, newStateCount > 0 || task.originSignature() != 0);
      totals.getCorpus().addResult(task, result, newSite);
      totals.addResult(task, result, newStateCount);
    }
    return newKeys.build().toArray();
  }

  /** A guided run repeats its parent, and a small profile has cheaper ones with the same states. */
  private boolean isCostly(RunTask task, RunResult result) {
    Profile profile = config.profiles().get(task.schedule().profileIndex());
    return result.eventCount() > MAX_PARENT_EVENT_COUNT
        && profile.isGenerated()
        && !profile.isFullSize();
  }

  private CoverageLimit.Admission addKey(long key, LongConsumer newKeys) {
    CoverageLimit.Admission admission = coverageLimit.addKey(roundCount, key);
    if (admission == CoverageLimit.Admission.ADDED) {
      newKeys.accept(key);
    }
    return admission;
  }

  /**
   * Queues the run for {@code candidate} unless it is optional and {@code costly}, and returns the
   * number of recovered states that it adds.
   */
  private int addCorpusCandidate(
      Schedule parent, CorpusCandidate candidate, boolean costly, LongConsumer newKeys) {
    ProfileQueue queue = queues.get(parent.profileIndex());
    if (candidate.isRequired()) {
      queue.addRequired(parent, candidate);
      return 0;
    }
    long key = candidate.signature().toFeature().toKey();
    CoverageLimit.Admission admission = addKey(key, newKeys);
    if (admission.isNew() && !costly && parent.faults().size() < config.getInt(Option.MAX_FAULTS)) {
      queue.addGuided(parent, candidate);
    }
    return candidate.fault().effect().kind().isCrash()
        ? coverageLimit.countStates(key, admission)
        : 0;
  }

  private Round planRound(long[] newKeys) {
    long grownSize = plannedCount / (OPEN_FRACTION_DIVISOR * config.getLong(Option.ROUND_LAG));
    long size =
        Math.max(
            config.getLong(Option.MIN_ROUND_SIZE),
            Math.min(grownSize, config.getLong(Option.MAX_ROUND_SIZE)));
    List<RunTask> tasks = new ArrayList<>();
    while (tasks.size() < size && plannedCount < config.getLong(Option.RUNS)) {
      Frontier.Entry entry = chooseRun();
      if (entry == null) {
        break;
      }
      tasks.add(new RunTask(plannedCount++, roundCount, entry.schedule(), entry.classKey()));
    }
    Round round = new Round(roundCount++, List.copyOf(tasks), newKeys);
    openRounds.add(round);
    return round;
  }

  private Frontier.@Nullable Entry chooseRun() {
    if (plannedCount < config.corpus().size()) {
      Schedule schedule = SeedToken.parse(config.corpus().get((int) plannedCount)).schedule();
      return new Frontier.Entry(schedule.withOptionalFaults(), ProfileQueue.DERIVED_CLASS_HASH);
    }
    Frontier.Entry enlarged =
        enlargements.isDue(plannedCount) ? enlargements.pollEntry(this::pollFullSizeProfile) : null;
    if (enlarged != null) {
      return enlarged;
    }
    int first = chooseProfile();
    for (int offset = 0; offset < queues.size(); offset++) {
      Frontier.Entry entry = queues.get((first + offset) % queues.size()).pollEntry();
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  /** Returns a run of the full-size profile with the most weight, or null if there is none. */
  private Frontier.@Nullable Entry pollFullSizeProfile() {
    return config.profiles().stream()
        .filter(Profile::isFullSize)
        .max(Comparator.comparingInt(Profile::weight))
        .map(profile -> queues.get(config.profiles().indexOf(profile)).pollEntry())
        .orElse(null);
  }

  /** Smooth weighted round-robin: every prefix of the campaign has each profile's share. */
  private int chooseProfile() {
    int chosen = 0;
    long totalWeight = 0;
    for (int index = 0; index < profileCredits.length; index++) {
      int weight = config.profiles().get(index).weight();
      totalWeight += weight;
      profileCredits[index] += weight;
      chosen = profileCredits[index] > profileCredits[chosen] ? index : chosen;
    }
    profileCredits[chosen] -= totalWeight;
    return chosen;
  }
}
