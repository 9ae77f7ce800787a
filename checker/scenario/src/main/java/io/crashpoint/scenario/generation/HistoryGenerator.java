package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.setting.Nodes.ALL;

import io.crashpoint.scenario.distribution.Distribution;
import io.crashpoint.scenario.distribution.Distribution.RacePart;
import io.crashpoint.scenario.history.PlannedLogs;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Generates one divergent history: a few rounds, in each of which a leader appends entries and
 * reaches only chosen followers. Most rounds have a new leader and commit nothing, so uncommitted
 * entries are overwritten, inherited and restored. {@link PlannedLogs} says who can be elected.
 */
final class HistoryGenerator {
  private static final int MIN_ROUND_COUNT = 3;
  private static final int MAX_ROUND_COUNT = 7;

  /** A leader without a quorum steps down after about this many rounds. */
  private static final int MAX_MINORITY_ROUND_COUNT = 2;

  private static final List<RacePart> FAULTS =
      List.of(
          RacePart.CRASH,
          RacePart.SLOW_CALL,
          RacePart.IO_ERROR,
          RacePart.CLEAN_STOP,
          RacePart.DISK_LOSS,
          RacePart.DISK_ROLLBACK,
          RacePart.LATE_DELIVERY,
          RacePart.STALL);

  /** The events that a node usually has more than once in a round. */
  private static final Set<Trigger> REPEATED_EVENTS =
      Set.of(
          Trigger.APPEND,
          Trigger.LOG_DURABLE,
          Trigger.COMMIT,
          Trigger.CONFIGURATION,
          Trigger.CHUNK);

  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final RaceParts parts;
  private final ResolvedProfile profile;
  private final Duration electionTimeout;
  private final Duration latency;
  private final Nodes allNodes;
  private final Nodes firstVoters;
  private final PlannedLogs logs;

  /** The follower that the rounds prefer to disturb. */
  private final Nodes focus;

  private final int commitPercent;
  private final int changePercent;
  private final int snapshotPercent;
  private final int restartPercent;
  private final int faultPercent;
  private final int overlapPercent;
  private final int failedElectionPercent;
  private final int readPercent;

  /** The rounds since the leader was elected or last reached a quorum. */
  private int minorityRoundCount;

  HistoryGenerator(
      Settings settings,
      RandomStream random,
      StepList steps,
      VoterChangeGenerator voterChanges,
      RaceParts parts,
      ResolvedProfile profile) {
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
    this.parts = parts;
    this.profile = profile;
    electionTimeout = settings.getValue(EnvironmentSettings.ELECTION_TIMEOUT);
    latency = steps.getLatency();
    allNodes = Nodes.createRange(settings.getNodeCount());
    firstVoters = voterChanges.getVoters();
    logs = new PlannedLogs(settings.getNodeCount(), firstVoters, voterChanges.drawVoter());
    focus = random.drawNodes(firstVoters.minus(logs.getLeader()), 1);
    commitPercent = random.drawElement(Distribution.HISTORY_COMMIT_PERCENTS);
    changePercent = drawFeaturePercent(FaultSettings.VOTER_CHANGES);
    snapshotPercent = drawFeaturePercent(FaultSettings.RANDOM_STEPS);
    restartPercent = drawFeaturePercent(FaultSettings.CRASHES);
    failedElectionPercent = drawFeaturePercent(FaultSettings.LEADER_CHANGES) / 4;
    readPercent = drawFeaturePercent(TrafficSettings.READ_PERCENT);
    faultPercent = drawFeaturePercent(FaultSettings.RANDOM_STEPS) / 2;
    overlapPercent = drawFeaturePercent(FaultSettings.RANDOM_STEPS) / 2;
  }

  /** Returns whether a run with {@code voters} of {@code profile} can have a history. */
  static boolean isPermitted(ResolvedProfile profile, Nodes voters) {
    return voters.countNamed() >= 3
        && profile.isPermitted(FaultSettings.LEADER_CHANGES)
        && profile.isPermitted(FaultSettings.PARTITIONS)
        && profile.isPermitted(TrafficSettings.WRITES);
  }

  private int drawFeaturePercent(Setting<Long> setting) {
    return profile.isPermitted(setting)
        ? random.drawElement(Distribution.HISTORY_FEATURE_PERCENTS)
        : 0;
  }

  void addHistory() {
    parts.createActions(logs.getLeader()).addLeadership();
    steps.addStep(new Step.Write(1));
    if (steps.drawOption(SOMETIMES, FaultSettings.LEARNER_CHANGES)) {
      steps.addStep(new Step.ChangeLearners(random.drawNodes(voterChanges.getSpares(), 1), false));
    }
    steps.addStep(new Step.CatchUp(ALL));
    if (steps.drawOption(RARELY, FaultSettings.PAUSES)) {
      parts.createActions(focus).addLongStall();
    }

    addRound(/* elected= */ false, random.drawPercent(commitPercent));
    for (long count = random.drawBetween(MIN_ROUND_COUNT, MAX_ROUND_COUNT) - 2;
        count > 0;
        count--) {
      boolean elected = isElectionDue() && addElection();
      addRound(elected, random.drawPercent(commitPercent));
    }
    addRound(addElection(), /* committing= */ true);
    parts.addEnding(parts.createActions(drawDisturbedNode(voterChanges.getVoters())), firstVoters);
  }

  private boolean isElectionDue() {
    return minorityRoundCount >= MAX_MINORITY_ROUND_COUNT
        || (minorityRoundCount == 0 ? SOMETIMES : USUALLY).drawOutcome(random);
  }

  /** Returns false if no other node can win. */
  private boolean addElection() {
    Nodes leader = random.drawNodes(logs.findCandidates(), 1);
    if (leader.isEmpty()) {
      return false;
    }

    if (random.drawPercent(failedElectionPercent)) {
      addFailedElection(random.nextBoolean() ? leader : random.drawNodes(logs.getVoters(), 1));
    }
    steps.addStep(new Step.Heal(ALL));
    steps.addStep(new Step.Elect(leader));
    logs.startTerm(leader);
    minorityRoundCount = 0;
    return true;
  }

  /** {@code candidate} hears from some voters, and is cut off or restarts before it can lead. */
  private void addFailedElection(Nodes candidate) {
    Nodes others = allNodes.minus(candidate);
    steps.addStep(new Step.Heal(ALL));
    steps.addStep(new Step.Block(others, others));
    steps.addStep(new Step.Block(logs.getLeader(), ALL));
    Nodes node = random.nextBoolean() ? candidate : random.drawNodes(logs.getVoters(), 1);
    steps.addStep(
        new Step.WaitFor(
            random.nextBoolean() ? Trigger.VOTE_REQUEST : Trigger.VOTE,
            node,
            1,
            electionTimeout.multipliedBy(3),
            false));
    steps.addStep(new Step.Block(ALL, candidate));
    steps.addStep(new Step.Wait(random.drawMicros(latency.multipliedBy(3))));
    addFault(node);
  }

  private void addRound(boolean elected, boolean committing) {
    Nodes leader = logs.getLeader();
    boolean changing =
        random.drawPercent(logs.isTermCommitted() ? changePercent : changePercent / 2);
    if (changing) {
      addVoterChange(leader);
    }
    Nodes followers = committing ? drawQuorum() : drawMinority();
    minorityRoundCount = committing ? 0 : minorityRoundCount + 1;
    Nodes unreached = allNodes.minus(leader).minus(followers);
    if (USUALLY.drawOutcome(random)) {
      // Learners and joining nodes count for no quorum.
      unreached = unreached.minus(allNodes.minus(firstVoters));
    }
    // Unlike an isolated group, these nodes cannot elect a leader of their own.
    steps.addStep(new Step.Heal(ALL));
    steps.addStep(new Step.Block(unreached, ALL));
    steps.addStep(new Step.Block(ALL, unreached));

    boolean compacting = committing && random.drawPercent(snapshotPercent);
    if (!(elected || changing) || random.nextBoolean()) {
      long retainedCount = compacting && random.nextBoolean() ? parts.getRetainedEntryCount() : 0;
      steps.addStep(new Step.Burst(retainedCount + steps.drawCount(), leader));
      logs.appendEntries();
    }
    Nodes follower = followers.isEmpty() ? leader : drawDisturbedNode(followers);
    Nodes subject = random.nextBoolean() ? leader : follower;
    steps.addStepIf(random.drawPercent(readPercent), new Step.Burst(1, ALL, true));
    if (random.drawPercent(overlapPercent)) {
      parts.addOverlaps(parts.createActions(subject));
    }
    if (followers.isEmpty() || random.nextBoolean()) {
      addReplicationWait(follower, committing);
    } else {
      addEarlyEnd(subject, committing, changing);
    }
    logs.replicateLog(followers);
    if (compacting) {
      logs.compactLog();
    }
    if (random.nextBoolean()) {
      // These entries reach no follower.
      steps.addStep(new Step.Block(leader, ALL));
      steps.addStep(new Step.Burst(steps.drawCount(), leader));
      steps.addStep(new Step.Wait(latency.multipliedBy(2)));
      logs.appendEntries();
    }
    addDisturbances(subject, compacting);
  }

  /** A removal is appended at once, but an addition may first wait for the new voter's catch-up. */
  private void addVoterChange(Nodes leader) {
    if (voterChanges.getVoters().countNamed() > 3 && random.nextBoolean()) {
      Nodes voters = voterChanges.getVoters();
      voterChanges.addRequest(voters.minus(random.drawNodes(voters, 1)));
    } else {
      voterChanges.addChange(leader, ChangeStage.REQUESTED);
    }
    logs.requestVoters(voterChanges.getVoters());
  }

  /** Returns the followers of a bare quorum. A disturbed node is as often in it as not. */
  private Nodes drawQuorum() {
    Nodes others = logs.getVoters().minus(logs.getLeader());
    Nodes disturbed = drawDisturbedNode(others);
    Nodes followers =
        random.nextBoolean() && logs.isQuorum(others.minus(disturbed)) ? Nodes.NONE : disturbed;
    while (!logs.isQuorum(followers)) {
      followers = followers.plus(random.drawNodes(others.minus(disturbed).minus(followers), 1));
    }
    return followers;
  }

  /** Returns one follower that makes no quorum with the leader, or none. */
  private Nodes drawMinority() {
    Nodes follower = drawDisturbedNode(logs.getVoters().minus(logs.getLeader()));
    return logs.isQuorum(follower) || (minorityRoundCount > 0 ? HALF : RARELY).drawOutcome(random)
        ? Nodes.NONE
        : follower;
  }

  /** Prefers a node whose log has diverged, or else the {@link #focus}. */
  private Nodes drawDisturbedNode(Nodes choices) {
    Nodes preferred = choices.minus(choices.minus(logs.findDivergedNodes()));
    if (preferred.isEmpty()) {
      preferred = choices.minus(choices.minus(focus));
    }
    return random.drawNodes(
        preferred.isEmpty() || SOMETIMES.drawOutcome(random) ? choices : preferred, 1);
  }

  private void addReplicationWait(Nodes follower, boolean committing) {
    steps.addStep(
        committing
            ? new Step.WaitFor(Trigger.COMMIT, logs.getLeader(), 1, electionTimeout, false)
            : new Step.WaitFor(Trigger.APPEND, follower, 1, electionTimeout.dividedBy(2), false));
    steps.addStep(new Step.Wait(latency.multipliedBy(committing ? 8 : 4)));
    if (committing && RARELY.drawOutcome(random)) {
      // The leader's timeouts expire, such as that of a voter change.
      steps.addStep(new Step.Wait(steps.drawElectionSpan()));
    }
  }

  /** The round ends at an event of {@code node}, perhaps first in one direction only. */
  private void addEarlyEnd(Nodes node, boolean committing, boolean changing) {
    List<Trigger> events = new ArrayList<>(List.of(Trigger.APPEND, Trigger.LOG_DURABLE));
    if (committing) {
      events.add(Trigger.COMMIT);
    }
    if (changing) {
      events.addAll(List.of(Trigger.CONFIGURATION, Trigger.CONFIGURATION));
    }
    if (node.minus(logs.findDivergedNodes()).isEmpty()) {
      events.addAll(List.of(Trigger.REJECTION, Trigger.TRUNCATION));
    }
    if (logs.needsSnapshot(node)) {
      events.addAll(List.of(Trigger.CHUNK, Trigger.INSTALL_START, Trigger.INSTALL_END));
    }
    Trigger event = random.drawElement(events);
    long count = REPEATED_EVENTS.contains(event) ? random.drawBetween(1, 2) : 1;
    steps.addStep(new Step.WaitFor(event, node, count, electionTimeout.dividedBy(2), false));
    if (random.nextBoolean()) {
      Nodes leader = logs.getLeader();
      steps.addStep(
          USUALLY.drawOutcome(random) ? new Step.Block(leader, ALL) : new Step.Block(ALL, leader));
      steps.addStep(new Step.Wait(latency.multipliedBy(3)));
    }
  }

  /** {@code node} takes a snapshot of what the round left, restarts, or has a fault. */
  private void addDisturbances(Nodes node, boolean compacting) {
    if (compacting || random.drawPercent(snapshotPercent / 2)) {
      steps.addStep(new Step.Block(ALL, ALL));
      steps.addStep(new Step.Snapshot(compacting && random.nextBoolean() ? ALL : node, false));
      steps.addStep(
          new Step.WaitFor(Trigger.SNAPSHOT_END, node, 1, latency.multipliedBy(8), false));
    }
    if (random.drawPercent(restartPercent)) {
      steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
      minorityRoundCount =
          node.equals(logs.getLeader()) ? MAX_MINORITY_ROUND_COUNT : minorityRoundCount;
    }
    if (random.drawPercent(faultPercent)) {
      addFault(node);
    }
  }

  private void addFault(Nodes node) {
    RacePart fault = random.drawElement(FAULTS);
    if (profile.isPermitted(fault.setting)) {
      parts.addPart(fault, parts.createActions(node));
    }
  }
}
