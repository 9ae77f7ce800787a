package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.setting.Nodes.ALL;
import static io.crashpoint.scenario.setting.Nodes.LEADER;

import io.crashpoint.scenario.distribution.Distribution;
import io.crashpoint.scenario.distribution.Distribution.RacePart;
import io.crashpoint.scenario.distribution.Distribution.Role;
import io.crashpoint.scenario.distribution.SizePlan;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Draws the parts of races, and generates their steps. */
final class RaceParts {
  /** Bounds the writes that push a node's next entry out of the leader's log. */
  private static final long MAX_RETAINED_ENTRY_COUNT = 200;

  private static final int MAX_HANDOVER_REQUEST_COUNT = 12;

  private final Settings settings;
  private final RandomStream random;
  private final RandomStream missedChangeRandom;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final ResolvedProfile profile;
  private final long retainedEntryCount;
  private final Map<Role, List<RacePart>> weightedPartsByRole = new EnumMap<>(Role.class);

  RaceParts(
      SizePlan plan,
      RandomStream random,
      RandomStream missedChangeRandom,
      StepList steps,
      VoterChangeGenerator voterChanges,
      ResolvedProfile profile) {
    settings = plan.settings();
    this.random = random;
    this.missedChangeRandom = missedChangeRandom;
    this.steps = steps;
    this.voterChanges = voterChanges;
    this.profile = profile;
    retainedEntryCount =
        Math.min(MAX_RETAINED_ENTRY_COUNT, profile.getRetainedEntryCount(settings, plan.library()));
  }

  /** Repeats each permitted part of {@code role} by its weight in this run. */
  private List<RacePart> drawWeights(Role role) {
    List<RacePart> repeated = new ArrayList<>();
    for (RacePart part : RacePart.values()) {
      if (part.role == role && profile.isPermitted(part.setting)) {
        int factor = SOMETIMES.drawOutcome(random) ? Distribution.FAVORED_PART_FACTOR : 1;
        repeated.addAll(Collections.nCopies(part.weight * factor, part));
      }
    }
    return repeated;
  }

  RacePart drawPart(Role role) {
    return random.drawElement(weightedPartsByRole.computeIfAbsent(role, this::drawWeights));
  }

  RaceActions createActions(Nodes node) {
    return new RaceActions(settings, random, steps, voterChanges, node);
  }

  /** Returns the entries that a leader keeps behind its snapshot, up to a bound. */
  long getRetainedEntryCount() {
    return retainedEntryCount;
  }

  /**
   * Interrupts a new cluster's first election or first entry, whose code differs from the later.
   */
  void addBootstrapRace() {
    RaceActions actions = createActions(voterChanges.drawVoter());
    actions.expectEvents(Trigger.VOTE, Trigger.APPEND, Trigger.LOG_DURABLE, Trigger.COMMIT);
    actions.expectDelay(steps.drawElectionSpan());
    actions.addWait();
    RacePart part =
        random.drawElement(
            List.of(
                RacePart.CRASH,
                RacePart.CRASH,
                RacePart.PARTITION,
                RacePart.IO_ERROR,
                RacePart.CLEAN_STOP));
    if (profile.isPermitted(part.setting)) {
      addPart(part, actions);
      steps.addStep(new Step.Heal(ALL));
    }
  }

  /** Ends a race, which began with {@code earlierVoters}. */
  void addEnding(RaceActions actions, Nodes earlierVoters) {
    if (steps.drawOption(SOMETIMES, FaultSettings.MAJORITY_PERCENT)) {
      new MajorityGenerator(settings, random, steps, voterChanges, profile).addImmediateFailure();
    }
    steps.addStep(new Step.Heal(ALL));
    addAftermath(actions, earlierVoters);
  }

  /** Damage in memory shows when the node next appends, leads, takes a snapshot or restarts. */
  private void addAftermath(RaceActions actions, Nodes earlierVoters) {
    Nodes node = actions.getNode();
    steps.addWrites(2, true);
    steps.addStep(new Step.CatchUp(node));
    steps.addProgressCheck();
    steps.addSuccessorCheck(RARELY, node);
    if (steps.drawOption(SOMETIMES, FaultSettings.LEADER_CHANGES)) {
      actions.addLeadership();
      steps.addProgressCheck();
    }
    steps.addStep(SOMETIMES, new Step.Snapshot(node));
    if (steps.drawOption(SOMETIMES, FaultSettings.CRASHES)) {
      steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
      steps.addStep(new Step.CatchUp(node));
    }
    if (steps.drawOption(SOMETIMES, EnvironmentSettings.REORDER_PPM)) {
      actions.addLateDelivery();
    }
    if (!voterChanges.getVoters().equals(earlierVoters)) {
      steps.addStep(new Step.ChangeVoters(voterChanges.getVoters(), ChangeStage.COMMITTED));
    }
    voterChanges.addOptionalRevertedChange(Nodes.NONE);
  }

  void addPart(RacePart part, RaceActions actions) {
    switch (part) {
      case INSTALL -> addCatchUp(actions, /* install= */ true);
      case TRUNCATION -> addCatchUp(actions, /* install= */ false);
      case ELECTION, NEW_ELECTION -> actions.addElection();
      case VOTER_CHANGE, NEW_VOTER_CHANGE -> actions.addVoterChange();
      case JOIN -> addJoin(actions);
      case REMOVAL -> actions.addRemoval();
      case NEW_INSTALL -> addNewInstall(actions);
      case READS -> actions.addReads();
      case TRANSFER -> actions.addTransfer();
      case SNAPSHOT -> addSnapshot(actions);
      case REPLICATION -> addReplication(actions);
      case DEPOSITION -> actions.addDeposition();
      case FAILOVER -> actions.addFailover();
      case HANDOVER -> addHandover(actions);
      case REPLACEMENT -> addReplacement(actions);
      case RECOVERY -> addRecovery(actions);
      case BACKLOG -> actions.addBacklog();
      case STALL -> actions.addStall();
      case STATE_MACHINE_ERROR -> actions.addStateMachineError();
      case RESOURCE_LIMIT -> actions.addResourceLimit();
      case CLOCK_JUMP -> actions.addClockJump();
      case STALLED_SNAPSHOT -> actions.addStalledSnapshot();
      case OWN_SNAPSHOT -> actions.addSnapshot();
      case PEER_SNAPSHOT -> actions.addPeerSnapshot();
      case LATE_DELIVERY -> actions.addLateDelivery();
      case REDELIVERY -> actions.addRedelivery();
      case WRITES -> actions.addWrites();
      case CRASH -> actions.addCrash();
      case RESTART_AS_LEADER -> actions.addRestartAsLeader();
      case SLOW_CALL -> actions.addSlowCall();
      case IO_ERROR -> actions.addIoError();
      case PARTITION -> actions.addPartition();
      case LEADER_SNAPSHOT -> actions.addLeaderSnapshot();
      case PAUSE -> actions.addPause();
      case CLEAN_STOP -> actions.addCleanStop();
      case DISK_LOSS -> actions.addDiskLoss();
      case DISK_ROLLBACK -> actions.addRollback();
    }
  }

  void addOverlaps(RaceActions actions) {
    for (RacePart part : RacePart.values()) {
      if (part.role == Role.OVERLAP
          && steps.drawBoosted(part.weight)
          && profile.isPermitted(part.setting)) {
        addPart(part, actions);
      }
    }
  }

  private void addReplication(RaceActions actions) {
    if (steps.drawOption(HALF, FaultSettings.LEADER_CHANGES)) {
      actions.addLeadership();
    }
    steps.addStep(new Step.Write(1));
    addOverlaps(actions);
    actions.addWrites();
    actions.expectEvents(Trigger.APPEND, Trigger.LOG_DURABLE, Trigger.COMMIT);
  }

  private void addSnapshot(RaceActions actions) {
    addReplication(actions);
    actions.addWait();
    actions.addSnapshot();
    actions.expectEvents(Trigger.SNAPSHOT_START, Trigger.SNAPSHOT_END);
  }

  /** The node joins the group as a learner or a voter. */
  private void addJoin(RaceActions actions) {
    Nodes node = actions.getNode();
    boolean install = steps.drawOption(USUALLY, FaultSettings.INSTALLS);
    addMajorityProgress(node, install, 0, /* reverting= */ false);
    if (steps.drawOption(HALF, FaultSettings.LEARNER_CHANGES)) {
      // The catch-up would otherwise end within the step that waits for the change.
      steps.addStep(new Step.Isolate(node));
      steps.addStep(new Step.ChangeLearners(node, false));
      steps.addStep(new Step.Heal(node));
    } else {
      voterChanges.addRequest(voterChanges.getVoters().plus(node));
      actions.expectEvents(Trigger.CONFIGURATION);
    }
    if (install) {
      actions.expectInstall();
    } else {
      actions.expectEvents(Trigger.REJECTION, Trigger.APPEND, Trigger.LOG_DURABLE);
    }
  }

  /**
   * Requests keep arriving at the node, a few messages apart, while it hands over its leadership.
   */
  private void addHandover(RaceActions actions) {
    Nodes node = actions.getNode();
    actions.addLeadership();
    steps.addStep(new Step.Write(1));
    steps.addStep(new Step.Transfer(random.drawNodes(voterChanges.getVoters().minus(node), 1)));
    boolean reads = steps.drawOption(USUALLY, TrafficSettings.READ_PERCENT);
    for (long count = random.drawBetween(2, MAX_HANDOVER_REQUEST_COUNT); count > 0; count--) {
      steps.addStep(
          new Step.Burst(random.drawBetween(1, 3), node, reads && USUALLY.drawOutcome(random)));
      steps.addStep(new Step.Wait(random.drawMicros(steps.getLatency())));
    }
    actions.expectEvents(Trigger.APPEND, Trigger.COMMIT);
  }

  /**
   * The node replaces a voter, often after another has. It is cut off early in its catch-up, while
   * the change may go on. Then the leader fails, so that a quorum may need the node's vote.
   */
  private void addReplacement(RaceActions actions) {
    Nodes node = actions.getNode();
    Nodes otherSpare = random.drawNodes(voterChanges.getSpares().minus(node), 1);
    if (USUALLY.drawOutcome(random)) {
      voterChanges.addReplacement(otherSpare, Nodes.NONE);
      steps.addStep(new Step.ChangeVoters(voterChanges.getVoters(), ChangeStage.COMMITTED));
    }
    Nodes leader = random.drawNodes(voterChanges.getVoters().minus(otherSpare).minus(node), 1);
    createActions(leader).addLeadership();
    steps.addStep(new Step.Write(1));
    voterChanges.addReplacement(node, leader.plus(otherSpare));
    steps.addStep(
        new Step.WaitFor(
            Trigger.MESSAGE, node, random.drawBetween(2, 6), steps.drawElectionSpan(), false));
    steps.addStep(new Step.Block(ALL, node));
    steps.addStep(new Step.WaitFor(Trigger.COMMIT, leader, 2, steps.drawElectionSpan(), false));
    if (steps.drawOption(USUALLY, FaultSettings.MAJORITY_PERCENT)) {
      steps.addStep(new Step.Isolate(leader));
      steps.addStep(new Step.SettleMajority(leader));
    }
    steps.addStep(new Step.Heal(ALL));
    actions.expectEvents(Trigger.APPEND, Trigger.CONFIGURATION);
  }

  /** The node restarts during writes, perhaps without its disk, and catches up. */
  private void addRecovery(RaceActions actions) {
    Nodes node = actions.getNode();
    actions.addWrites();
    if (steps.drawOption(SOMETIMES, FaultSettings.LOST_DISK_PERCENT)) {
      steps.addStep(new Step.LoseDisk(node));
    } else {
      steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
    }
    actions.expectEvents(Trigger.START, Trigger.RECOVERY_END, Trigger.REJECTION, Trigger.APPEND);
  }

  /** The node falls behind a newer snapshot, often with its earlier work still queued. */
  private void addNewInstall(RaceActions actions) {
    Nodes node = actions.getNode();
    steps.addStep(new Step.Isolate(node));
    if (steps.drawOption(HALF, FaultSettings.PAUSES)) {
      actions.addStall(steps.drawElectionSpan());
    }
    steps.addStep(new Step.Elect(voterChanges.getVoters().minus(node)));
    addMajorityProgress(node, /* install= */ true, 0, /* reverting= */ false);
    steps.addStep(new Step.Heal(ALL));
    actions.expectInstall();
  }

  /** The node falls behind or diverges, and returns to a leader that may have compacted its log. */
  private void addCatchUp(RaceActions actions, boolean install) {
    Nodes node = actions.getNode();
    boolean diverged = steps.drawOption(install ? HALF : USUALLY, FaultSettings.LEADER_CHANGES);
    // A library may not count a voter that has just restarted, and the majority needs all of its
    // own.
    steps.addStep(new Step.Write(1));
    steps.addStep(new Step.CatchUp(ALL));
    if (diverged) {
      actions.addLeadership();
    }
    if (steps.drawOption(SOMETIMES)) {
      // The node's log then holds entries that a later leader has only in its snapshot.
      actions.addPeerSnapshot();
    }
    steps.addStep(USUALLY, new Step.Write(1));
    steps.addStep(USUALLY, new Step.CatchUp(ALL));
    boolean changing =
        !diverged
            && profile.isPermitted(FaultSettings.VOTER_CHANGES)
            && SOMETIMES.drawOutcome(missedChangeRandom);
    if (changing) {
      // The node misses the end of this change, and perhaps a later change and its opposite.
      voterChanges.addChange(node, ChangeStage.REQUESTED);
      steps.addStep(
          new Step.WaitFor(Trigger.CONFIGURATION, node, 1, steps.drawElectionSpan(), false));
    }
    Nodes peers = voterChanges.getVoters().minus(node);
    Nodes minority =
        node.plus(random.drawNodes(peers, random.nextInt(Math.max(1, peers.countNamed() / 2))));
    // A node that only receives has more entries than its leader knows of.
    steps.addStep(
        !diverged && steps.drawOption(install ? RARELY : SOMETIMES)
            ? new Step.Block(minority, ALL)
            : new Step.Isolate(
                minority.plus(steps.drawOption(HALF) ? voterChanges.getSpares() : Nodes.NONE)));
    long suffixLength = diverged ? addUnsavedSuffix(actions) : 0;
    steps.addStep(new Step.Elect(peers.minus(minority)));
    addMajorityProgress(node, install, suffixLength, changing && USUALLY.drawOutcome(random));
    if (diverged && steps.drawOption(HALF, TrafficSettings.READ_PERCENT)) {
      actions.addReads();
    }
    if (steps.drawOption(HALF)) {
      addOverlaps(actions);
    }
    if (steps.drawOption(RARELY, FaultSettings.CRASHES)) {
      steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
      // After both, neither side remembers where the two logs match.
      steps.addStepIf(steps.drawOption(HALF, FaultSettings.LEADER_CHANGES), new Step.Elect(ALL));
    }
    steps.addStep(new Step.Heal(ALL));
    if (install) {
      actions.expectInstall();
    } else if (diverged) {
      actions.expectEvents(Trigger.LOG_DURABLE);
      actions.expectEvents(Trigger.TRUNCATION);
    } else {
      actions.expectEvents(Trigger.REJECTION, Trigger.APPEND, Trigger.LOG_DURABLE);
    }
  }

  /** The isolated leader appends commands and configurations; returns their estimated count. */
  private long addUnsavedSuffix(RaceActions actions) {
    Nodes node = actions.getNode();
    long entryCount = 0;
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      if (entryCount > 0 && steps.drawOption(SOMETIMES, FaultSettings.CRASHES)) {
        addDiskWait();
        actions.addRestartAsLeader();
        steps.addStep(new Step.Isolate(node));
      }
      if (steps.drawOption(SOMETIMES, FaultSettings.PAUSES)) {
        actions.addStall(steps.drawElectionSpan());
      }
      long burstCount = steps.drawCount();
      steps.addStep(new Step.Burst(burstCount, node));
      entryCount += burstCount;
      if (steps.drawOption(SOMETIMES, FaultSettings.VOTER_CHANGES)) {
        steps.addStep(
            new Step.ChangeVoters(voterChanges.drawNewVoters(Nodes.NONE), ChangeStage.REQUESTED));
        entryCount++;
      }
      if (steps.drawOption(SOMETIMES)) {
        actions.addSnapshot();
        addDiskWait();
      }
    }
    return entryCount;
  }

  private void addDiskWait() {
    steps.addStep(
        new Step.Wait(
            random.drawMicros(
                settings.getValue(EnvironmentSettings.DISK_LATENCY).multipliedBy(20))));
  }

  /**
   * The majority writes, may change the voters, and for an {@code install} takes a snapshot. Its
   * log often ends next to that of the node, whose unsaved entries number {@code suffixLength}. If
   * {@code reverting}, it changes the voters and changes them back.
   */
  private void addMajorityProgress(
      Nodes node, boolean install, long suffixLength, boolean reverting) {
    long writeCount =
        suffixLength > 0 && random.nextBoolean()
            ? suffixLength - random.nextInt(4)
            : steps.drawCount();
    if (install) {
      writeCount = Math.max(writeCount, retainedEntryCount + 1);
    }
    if (writeCount > 1) {
      steps.addStep(new Step.Burst(writeCount - 1, LEADER));
    }
    if (writeCount > 0) {
      steps.addStep(new Step.Write(1));
    }
    Duration timeout = settings.getValue(EnvironmentSettings.ELECTION_TIMEOUT);
    if (reverting || steps.drawOption(SOMETIMES, FaultSettings.VOTER_CHANGES)) {
      ChangeStage stage =
          random.drawElement(
              List.of(
                  ChangeStage.FIRST_APPENDED, ChangeStage.FIRST_COMMITTED, ChangeStage.COMMITTED));
      if (reverting) {
        voterChanges.addRevertedChange(node, stage);
      } else {
        voterChanges.addChange(node, stage);
      }
      steps.addStep(
          HALF,
          new Step.WaitFor(
              Trigger.COMMIT,
              LEADER,
              1,
              settings.getValue(EnvironmentSettings.HEARTBEAT_INTERVAL),
              false));
    }
    if (install) {
      steps.addStep(new Step.Snapshot(LEADER, false));
      steps.addStep(new Step.WaitFor(Trigger.SNAPSHOT_END, LEADER, 1, timeout, false));
      steps.addStep(SOMETIMES, new Step.Burst(steps.drawCount(), LEADER));
    }
  }
}
