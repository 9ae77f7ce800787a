package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.step.Nodes.ALL;
import static io.crashpoint.scenario.step.Nodes.LEADER;

import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Generates races. In each, one node starts an activity, such as an install or an election. At up
 * to three of its events, other work is made to overlap it, or a fault interrupts it. The parts are
 * drawn independently, so every pair of them occurs, at every event.
 */
final class RaceGenerator {
  /** A part of a race, which a profile forbids by giving {@code setting} only the value 0. */
  private record Part(int weight, Setting<Long> setting, Consumer<RaceActions> action) {}

  /** These leave the activity running, so each is drawn alone; its weight is a percentage. */
  private static final List<Part> OVERLAPS =
      List.of(
          new Part(25, Setting.PAUSES, RaceActions::addStall),
          new Part(3, Setting.STATE_MACHINE_ERRORS, RaceActions::addStateMachineError),
          new Part(2, Setting.RESOURCE_LIMITS, RaceActions::addResourceLimit),
          new Part(5, Setting.CLOCK_JUMPS, RaceActions::addClockJump),
          new Part(15, Setting.PAUSES, RaceActions::addStalledSnapshot),
          new Part(15, Setting.RANDOM_STEPS, RaceActions::addSnapshot),
          new Part(15, Setting.RANDOM_STEPS, RaceActions::addPeerSnapshot),
          new Part(20, Setting.REORDER_PERCENT, RaceActions::addLateDelivery),
          new Part(10, Setting.DUPLICATE_PERCENT, RaceActions::addRedelivery),
          new Part(15, Setting.WRITES, RaceActions::addWrites));

  private static final List<Part> INTERRUPTIONS =
      List.of(
          new Part(8, Setting.CRASHES, RaceActions::addCrash),
          new Part(3, Setting.CRASHES, RaceActions::addRestartAsLeader),
          new Part(6, Setting.LEADER_CHANGES, RaceActions::addElection),
          new Part(4, Setting.SLOW_CALLS, RaceActions::addSlowCall),
          new Part(2, Setting.IO_ERRORS, RaceActions::addIoError),
          new Part(2, Setting.PARTITIONS, RaceActions::addPartition),
          new Part(1, Setting.VOTER_CHANGES, RaceActions::addVoterChange),
          new Part(1, Setting.RANDOM_STEPS, RaceActions::addLeaderSnapshot),
          new Part(1, Setting.PAUSES, RaceActions::addPause),
          new Part(2, Setting.CLEAN_STOPS, RaceActions::addCleanStop),
          new Part(1, Setting.LOST_DISK_PERCENT, RaceActions::addDiskLoss),
          new Part(1, Setting.DISK_ROLLBACK_PERCENT, RaceActions::addRollback));

  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final LifecycleGenerator lifecycle;
  private final ResolvedProfile profile;
  private final boolean underLoad;
  private final long retainedEntryCount;
  private final List<Part> activities;
  private final List<Part> interruptions;
  private Nodes node;

  RaceGenerator(
      SizePlan plan,
      RandomStream random,
      StepList steps,
      VoterChangeGenerator voterChanges,
      LifecycleGenerator lifecycle,
      ResolvedProfile profile) {
    this.lifecycle = lifecycle;
    settings = plan.settings();
    underLoad = plan.underLoad();
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
    this.profile = profile;
    retainedEntryCount = profile.getRetainedEntryCount(settings, plan.library());
    node = voterChanges.drawVoter();
    activities =
        drawWeights(
            List.of(
                new Part(8, Setting.INSTALLS, actions -> addCatchUp(actions, true)),
                new Part(6, Setting.LEADER_CHANGES, actions -> addCatchUp(actions, false)),
                new Part(4, Setting.LEADER_CHANGES, RaceActions::addElection),
                new Part(2, Setting.VOTER_CHANGES, RaceActions::addVoterChange),
                new Part(2, Setting.RANDOM_STEPS, this::addSnapshot),
                new Part(3, Setting.WRITES, this::addReplication)));
    interruptions = drawWeights(INTERRUPTIONS);
  }

  /**
   * Repeats each permitted part by its weight. A run favours some, so that they also meet
   * themselves.
   */
  private List<Part> drawWeights(List<Part> parts) {
    List<Part> repeated = new ArrayList<>();
    for (Part part : parts) {
      if (profile.isPermitted(part.setting())) {
        repeated.addAll(
            Collections.nCopies(part.weight() * (random.drawPercent(25) ? 5 : 1), part));
      }
    }
    return repeated;
  }

  void addRace() {
    Nodes voters = voterChanges.getVoters();
    if (random.drawPercent(40) || !node.minus(voters).isEmpty()) {
      node = voterChanges.drawVoter();
    }
    RaceActions actions = new RaceActions(settings, random, steps, voterChanges, node);
    if (drawOption(30, Setting.DISK_ROLLBACK_PERCENT)) {
      steps.addStep(new Step.CopyDisk(node, 0));
    }
    // A reconfiguration could undo the settings that a run under load needs.
    if (!underLoad && drawOption(15, Setting.RECONFIGURATIONS)) {
      lifecycle.addSettingChanges(node);
    }
    random.drawElement(activities).action().accept(actions);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      actions.addWait();
      addOverlaps(actions);
      if (random.nextBoolean()) {
        random.drawElement(interruptions).action().accept(actions);
      }
    }
    // Damage in memory shows when the node next appends, takes a snapshot or restarts.
    steps.addStep(new Step.Heal(ALL));
    steps.addWrites(2, true);
    steps.addStep(new Step.CatchUp(node));
    if (random.drawPercent(25)) {
      steps.addStep(new Step.Snapshot(node));
    }
    if (drawOption(25, Setting.CRASHES)) {
      steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
      steps.addStep(new Step.CatchUp(node));
    }
    if (drawOption(20, Setting.REORDER_PERCENT)) {
      actions.addLateDelivery();
    }
    if (!voterChanges.getVoters().equals(voters)) {
      steps.addStep(new Step.ChangeVoters(voterChanges.getVoters(), ChangeStage.COMMITTED));
    }
  }

  private boolean drawOption(int percent, Setting<Long> setting) {
    return random.drawPercent(percent) && profile.isPermitted(setting);
  }

  private void addOverlaps(RaceActions actions) {
    for (Part part : OVERLAPS) {
      if (drawOption(part.weight(), part.setting())) {
        part.action().accept(actions);
      }
    }
  }

  private void addReplication(RaceActions actions) {
    if (drawOption(50, Setting.LEADER_CHANGES)) {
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

  /** The node falls behind or diverges, and returns to a leader that may have compacted its log. */
  private void addCatchUp(RaceActions actions, boolean install) {
    boolean diverged = drawOption(install ? 55 : 90, Setting.LEADER_CHANGES);
    // A library may not count a voter that has just restarted, and the majority needs all of its
    // own.
    steps.addStep(new Step.CatchUp(ALL));
    if (diverged) {
      actions.addLeadership();
    }
    steps.addStepSometimes(90, new Step.Write(1));
    steps.addStepSometimes(80, new Step.CatchUp(ALL));
    Nodes peers = voterChanges.getVoters().minus(node);
    Nodes minority =
        node.plus(random.drawNodes(peers, random.nextInt(Math.max(1, peers.countNamed() / 2))));
    // A node that only receives has more entries than its leader knows of.
    steps.addStep(
        !diverged && random.drawPercent(30)
            ? new Step.Block(minority, ALL)
            : new Step.Isolate(minority));
    long suffixLength = diverged ? addUnsavedSuffix(actions) : 0;
    steps.addStep(new Step.Elect(peers.minus(minority)));
    addMajorityProgress(install, suffixLength);
    if (random.drawPercent(60)) {
      addOverlaps(actions);
    }
    if (drawOption(10, Setting.CRASHES)) {
      steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
    }
    steps.addStep(new Step.Heal(ALL));
    if (install) {
      actions.expectEvents(Trigger.CHUNK, Trigger.INSTALL_START, Trigger.INSTALL_END);
    } else if (diverged) {
      actions.expectEvents(Trigger.LOG_DURABLE);
      actions.expectEvents(Trigger.TRUNCATION);
    } else {
      actions.expectEvents(Trigger.APPEND, Trigger.LOG_DURABLE);
    }
  }

  /** The isolated leader appends commands and configurations; returns their estimated count. */
  private long addUnsavedSuffix(RaceActions actions) {
    long entryCount = 0;
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      if (entryCount > 0 && drawOption(20, Setting.CRASHES)) {
        addDiskWait();
        actions.addRestartAsLeader();
        steps.addStep(new Step.Isolate(node));
      }
      if (drawOption(25, Setting.PAUSES)) {
        actions.addStall(steps.drawElectionSpan());
      }
      long burstCount = steps.drawCount();
      steps.addStep(new Step.Burst(burstCount, node));
      entryCount += burstCount;
      if (drawOption(30, Setting.VOTER_CHANGES)) {
        steps.addStep(
            new Step.ChangeVoters(voterChanges.drawNewVoters(Nodes.NONE), ChangeStage.REQUESTED));
        entryCount++;
      }
      if (random.drawPercent(30)) {
        actions.addSnapshot();
        addDiskWait();
      }
    }
    return entryCount;
  }

  private void addDiskWait() {
    steps.addStep(
        new Step.Wait(random.drawMicros(settings.getValue(Setting.DISK_LATENCY).multipliedBy(20))));
  }

  /**
   * The majority writes, may change the voters, and for an {@code install} takes a snapshot. Its
   * log often ends next to that of the node, whose unsaved entries number {@code suffixLength}.
   */
  private void addMajorityProgress(boolean install, long suffixLength) {
    long writeCount =
        suffixLength > 0 && random.nextBoolean()
            ? suffixLength - random.nextInt(4)
            : steps.drawCount();
    if (install) {
      writeCount = Math.max(writeCount, Math.min(retainedEntryCount, 200) + 1);
    }
    if (writeCount > 1) {
      steps.addStep(new Step.Burst(writeCount - 1, LEADER));
    }
    if (writeCount > 0) {
      steps.addStep(new Step.Write(1));
    }
    Duration timeout = settings.getValue(Setting.ELECTION_TIMEOUT);
    if (drawOption(30, Setting.VOTER_CHANGES)) {
      voterChanges.addChange(
          node,
          random.drawElement(
              List.of(
                  ChangeStage.FIRST_APPENDED, ChangeStage.FIRST_COMMITTED, ChangeStage.COMMITTED)));
      steps.addStepSometimes(
          50,
          new Step.WaitFor(
              Trigger.COMMIT, LEADER, 1, settings.getValue(Setting.HEARTBEAT_INTERVAL), false));
    }
    if (install) {
      steps.addStep(new Step.Snapshot(LEADER, false));
      steps.addStep(new Step.WaitFor(Trigger.SNAPSHOT_END, LEADER, 1, timeout, false));
      steps.addStepSometimes(20, new Step.Burst(steps.drawCount(), LEADER));
    }
  }
}
