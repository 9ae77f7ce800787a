package io.crashpoint.explorer;

import io.crashpoint.simulator.config.CampaignConfig;
import io.crashpoint.simulator.config.Option;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.RandomStream;
import io.crashpoint.simulator.scenario.ValueType;
import io.crashpoint.simulator.schedule.Branch;
import io.crashpoint.simulator.schedule.Schedule;
import io.crashpoint.trace.Digests;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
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

  private final CampaignConfig config;
  private final Knowledge knowledge = new Knowledge();
  private final Tally tally;
  private final ArrayDeque<Round> openRounds = new ArrayDeque<>();
  private final List<Frontier> frontiers;
  private final long[] profileCredits;
  private final long[] freshCounts;
  private final RandomStream random;
  private int roundCount;
  private long plannedCount;

  public Planner(Campaign campaign) {
    config = campaign.config();
    tally = new Tally(config);
    frontiers = config.profiles().stream().map(profile -> new Frontier()).toList();
    profileCredits = new long[frontiers.size()];
    freshCounts = new long[frontiers.size()];
    random = new RandomStream(config.getLong(Option.SEED), "planner", 0);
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

  /** Returns the knowledge of all planned rounds, for runs in this process. */
  public Knowledge getKnowledge() {
    return knowledge;
  }

  /** Returns the tally of the closed rounds. */
  public Tally getTally() {
    return tally;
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
    LongStream.Builder newKeys = LongStream.builder();
    for (int index = 0; index < results.size(); index++) {
      RunTask task = closed.tasks().get(index);
      RunResult result = results.get(index);
      for (long key : result.probedKeys()) {
        learnKey(key, newKeys);
      }
      if (result.violation() != null) {
        learnKey(FindingId.computeKey(result.findingId()), newKeys);
      }
      int newStateCount = 0;
      for (Discovery discovery : result.discoveries()) {
        newStateCount += addDiscovery(task.schedule(), discovery, newKeys) ? 1 : 0;
      }
      tally.addResult(task, result, newStateCount);
    }
    Round planned = planRound(newKeys.build().toArray());
    tally.setProgress(
        plannedCount,
        isFinished()
            && (!config.isSweep()
                || (frontiers.stream().noneMatch(Frontier::hasRequired)
                    && Arrays.stream(freshCounts).allMatch(count -> count > 0))));
    return planned;
  }

  private boolean learnKey(long key, LongConsumer newKeys) {
    boolean added = knowledge.addKey(roundCount, key);
    if (added) {
      newKeys.accept(key);
    }
    return added;
  }

  /**
   * Queues the runs that {@code discovery} earns, and returns whether it is a new recovered state.
   */
  private boolean addDiscovery(Schedule parent, Discovery discovery, LongConsumer newKeys) {
    Frontier frontier = frontiers.get(parent.profileIndex());
    if (discovery.signatures().length == 0) {
      Branch branch = config.isSweep() ? null : createBranch(discovery);
      frontier.addRequired(new Frontier.Entry(parent.withFault(discovery.fault(), branch), 1));
      return false;
    }
    // Each new level earns a run with other follow-up steps, so the most novel states get the most.
    boolean added = false;
    for (int level = 0; level < discovery.signatures().length; level++) {
      if (learnKey(discovery.signatures()[level], newKeys)) {
        frontier.addOptional(
            level, new Frontier.Entry(createChild(parent, discovery), discovery.signatures()[0]));
        added = true;
      }
    }
    return added && discovery.fault().effect().kind().getIoFault() == null;
  }

  /**
   * Varies how long the node stays down, whether all nodes crash with it, and whether the parent's
   * later steps are kept.
   */
  private Schedule createChild(Schedule parent, Discovery discovery) {
    FaultEffect effect = discovery.fault().effect();
    long downtimeMicros =
        random.drawPercent(25)
            ? random.drawBetween(1, 600) * ValueType.MILLISECOND
            : effect.downtimeMicros();
    long peers =
        effect.kind().getIoFault() == null && random.drawPercent(10) ? ValueType.Nodes.ALL : 0;
    Fault fault =
        new Fault(
            discovery.fault().address(),
            new FaultEffect(effect.kind(), effect.loss(), downtimeMicros, peers));
    return parent.withFault(fault, random.drawPercent(20) ? null : createBranch(discovery));
  }

  private Branch createBranch(Discovery discovery) {
    return new Branch(
        discovery.stepIndex() + 1, discovery.fault().address().node(), random.nextInt(1 << 14));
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
      tasks.add(new RunTask(plannedCount++, roundCount, entry.schedule(), entry.signature()));
    }
    Round round = new Round(roundCount++, List.copyOf(tasks), newKeys);
    openRounds.add(round);
    return round;
  }

  private Frontier.@Nullable Entry chooseRun() {
    int first = chooseProfile();
    for (int offset = 0; offset < frontiers.size(); offset++) {
      int profileIndex = (first + offset) % frontiers.size();
      Frontier frontier = frontiers.get(profileIndex);
      // A sweep and a fixed scenario seed have one fresh run; another would repeat it.
      boolean freshAllowed =
          freshCounts[profileIndex] == 0
              || !(config.isSweep() || config.profiles().get(profileIndex).scenarioSeed() != null);
      boolean guided =
          frontier.hasRequired()
              || !freshAllowed
              || random.drawPercent(config.getLong(Option.GUIDED_PERCENT));
      Frontier.Entry entry = guided ? frontier.pollEntry() : null;
      if (entry != null) {
        return entry;
      }
      if (freshAllowed) {
        long seed =
            RandomStream.deriveSeed(
                Digests.combine(config.getLong(Option.SEED), profileIndex),
                "fresh",
                freshCounts[profileIndex]++);
        return new Frontier.Entry(Schedule.createFresh(profileIndex, seed >>> 15), 0);
      }
    }
    return null;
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
