package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.NodeSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/** Generates the step templates of routine operations: stops, upgrades and changes of settings. */
final class LifecycleGenerator {
  /** A long stall lasts 1.5 times a power of two, from 96 to 1,536 heartbeat intervals. */
  private static final int MIN_STALL_EXPONENT = 5;

  private static final int MAX_STALL_EXPONENT = 9;

  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final SortedMap<String, List<String>> changeableChoices;
  private final boolean cleanStops;
  private final boolean latentDamage;
  private final boolean lostFiles;
  private final boolean voterChangesPermitted;

  LifecycleGenerator(
      Settings settings,
      RandomStream random,
      StepList steps,
      VoterChangeGenerator voterChanges,
      ResolvedProfile profile) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
    changeableChoices = profile.listChangeableChoices(settings);
    cleanStops =
        profile.target().getCapabilities().contains(Capability.CLEAN_STOP)
            && (profile.isPermitted(FaultSettings.CLEAN_STOPS)
                || !profile.profile().choices().containsKey(FaultSettings.CLEAN_STOPS));
    voterChangesPermitted = profile.isPermitted(FaultSettings.VOTER_CHANGES);
    latentDamage =
        settings.getDiskModel() == DiskModel.CORRUPT && profile.isPermitted(FaultSettings.INSTALLS);
    lostFiles =
        settings.getDiskModel() == DiskModel.CORRUPT
            && profile.isPermitted(FaultSettings.DISK_ROLLBACK_PERCENT);
  }

  List<Runnable> listTemplates() {
    List<Runnable> templates = new ArrayList<>();
    templates.addAll(
        Collections.nCopies(settings.getInt(FaultSettings.CLEAN_STOPS), this::addCleanStop));
    templates.addAll(
        Collections.nCopies(settings.getInt(FaultSettings.CLOCK_JUMPS), this::addClockJump));
    templates.addAll(
        Collections.nCopies(
            settings.getInt(FaultSettings.STATE_MACHINE_ERRORS), this::addStateMachineError));
    templates.addAll(
        Collections.nCopies(
            settings.getInt(FaultSettings.LEARNER_CHANGES), this::addLearnerChange));
    if (!changeableChoices.isEmpty()) {
      templates.addAll(
          Collections.nCopies(
              settings.getInt(FaultSettings.RECONFIGURATIONS), this::addReconfiguration));
    }
    if (settings.getLong(ClusterSettings.UPGRADE_FROM) > 0) {
      // The other templates can then run between the two parts, on mixed builds.
      templates.add(
          () -> addUpgrade(random.drawNodes(voterChanges.getVoters(), random.nextInt(3))));
      templates.add(() -> addUpgrade(Nodes.createRange(settings.getNodeCount())));
    }
    if (random.drawPercent(settings.getLong(FaultSettings.REJOIN_PERCENT))) {
      templates.add(this::addRejoin);
    }
    if (random.drawPercent(settings.getLong(FaultSettings.IDLE_PERCENT))) {
      templates.add(
          steps.drawOption(HALF, FaultSettings.PAUSES) ? this::addLongStall : this::addIdlePeriod);
    }
    if (latentDamage && random.nextBoolean()) {
      templates.add(this::addLatentDamage);
    } else if (lostFiles && random.nextBoolean()) {
      templates.add(this::addLostFile);
    }
    return templates;
  }

  /**
   * Whatever a stop leaves for the next start must be right if the stop is interrupted, and must
   * not outlive a later change to the log. So the node stops with a log that is about to be
   * appended to, truncated or replaced, and often crashes soon after its restart.
   */
  private void addCleanStop() {
    Nodes node = voterChanges.drawVoter();
    Nodes stopped = steps.drawOption(RARELY) ? Nodes.ALL : node;
    boolean isolated = random.nextBoolean();
    if (isolated && steps.drawOption(HALF)) {
      steps.addStep(new Step.Elect(node));
      steps.addStep(new Step.Isolate(node));
      steps.addStep(new Step.Burst(random.drawBetween(1, 12), node));
      steps.addStep(USUALLY, new Step.Wait(steps.drawDuration()));
    } else {
      steps.addStepIf(isolated, new Step.Isolate(node));
      steps.addWrites(8, random.nextBoolean());
      steps.addStep(SOMETIMES, new Step.Snapshot(node, false));
      steps.addStep(
          new Step.Wait(
              random.drawMicros(
                  settings.getValue(EnvironmentSettings.DISK_LATENCY).multipliedBy(4))));
    }
    if (steps.drawOption(SOMETIMES)) {
      addArmedCrash(node, 4, PhaseFilter.STOP);
    }
    steps.addStop(stopped, steps.drawDuration(), true);
    if (isolated) {
      steps.addStep(new Step.Elect(voterChanges.getVoters().minus(node)));
      steps.addWrites(6, true);
      steps.addStep(SOMETIMES, new Step.Snapshot(Nodes.LEADER));
    }
    if (steps.drawOption(HALF)) {
      addArmedCrash(
          node, 8, steps.drawOption(SOMETIMES) ? PhaseFilter.RECOVERY : PhaseFilter.FOLLOWER);
    }
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.CatchUp(node));
  }

  private void addArmedCrash(Nodes nodes, long callCount, PhaseFilter phase) {
    if (settings.getLong(FaultSettings.CRASHES) > 0) {
      steps.addArmedFault(
          nodes, steps.drawCrash(steps.drawDuration(), Nodes.NONE), callCount, phase);
    }
  }

  /** Restarts {@code nodes}, by a clean stop in half of the cases if the target supports it. */
  void addRestart(Nodes nodes) {
    if (cleanStops && random.nextBoolean()) {
      steps.addStop(nodes, steps.drawDuration(), true);
    } else {
      steps.addCrash(nodes, steps.drawDuration());
    }
  }

  /** Restarts {@code nodes} together or one at a time; a first recovery may be interrupted. */
  private void addRollout(Nodes nodes) {
    List<Nodes> groups = new ArrayList<>();
    if (steps.drawOption(SOMETIMES)) {
      groups.add(nodes);
    } else {
      Arrays.stream(NodeSet.toArray(nodes.named()))
          .mapToObj(Nodes::createSingleton)
          .forEach(groups::add);
    }
    while (!groups.isEmpty()) {
      Nodes group = groups.remove(random.nextInt(groups.size()));
      if (steps.drawOption(SOMETIMES)) {
        addArmedCrash(group, 12, PhaseFilter.RECOVERY);
      }
      addRestart(group);
      steps.addWrites(4, random.nextBoolean());
      steps.addStep(USUALLY, new Step.CatchUp(group));
    }
  }

  private void addUpgrade(Nodes nodes) {
    if (!nodes.isEmpty()) {
      steps.addStep(
          HALF,
          new Step.Snapshot(
              random.nextBoolean() ? Nodes.ALL : voterChanges.drawVoter(), random.nextBoolean()));
      steps.addStep(new Step.Upgrade(nodes));
      addRollout(Nodes.createNamed(nodes.named() & voterChanges.getVoters().named()));
    }
  }

  private void addReconfiguration() {
    Nodes nodes = random.drawNodes(voterChanges.getVoters(), steps.drawOption(USUALLY) ? 1 : 3);
    addSettingChanges(nodes);
    addRollout(nodes);
  }

  /** Changes about half of the changeable settings, from the next start of {@code nodes}. */
  void addSettingChanges(Nodes nodes) {
    changeableChoices.forEach(
        (name, values) -> {
          if (random.nextBoolean()) {
            steps.addStep(new Step.Reconfigure(nodes, name, random.drawElement(values)));
          }
        });
  }

  /** A voter is removed, loses its disk while the others remember it, and is added again. */
  private void addRejoin() {
    Nodes voters = voterChanges.getVoters();
    if (voters.countNamed() < 3) {
      return;
    }
    Nodes node = voterChanges.drawVoter();
    steps.addStep(new Step.Heal(Nodes.ALL));
    steps.addStep(
        new Step.ChangeVoters(voterChanges.drawVotersWithout(node), ChangeStage.COMMITTED));
    steps.addStep(HALF, new Step.Write(random.drawBetween(1, 8)));
    steps.addStep(SOMETIMES, new Step.Snapshot(Nodes.LEADER));
    steps.addStep(new Step.LoseDisk(node));
    steps.addStep(SOMETIMES, new Step.Redeliver(Nodes.ALL, random.drawBetween(1, 16)));
    steps.addStep(new Step.ChangeVoters(voters, ChangeStage.COMMITTED));
    steps.addStep(new Step.CatchUp(node));
  }

  /** A running node's data is damaged, and the first to read it is a transfer to a lagging peer. */
  private void addLatentDamage() {
    Nodes node = voterChanges.drawVoter();
    if (steps.drawOption(USUALLY)) {
      steps.addLag(node);
    } else {
      steps.addStep(new Step.Isolate(node));
      steps.addWrites(24, true);
    }
    steps.addStep(new Step.DamageDisk(Nodes.LEADER));
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.CatchUp(node));
  }

  /** Learners that stay are part of the later templates, whose voter changes may promote them. */
  private void addLearnerChange() {
    Nodes spares = voterChanges.getSpares();
    Nodes learners = random.drawNodes(spares, 1 + random.nextInt(2));
    if (learners.isEmpty()) {
      return;
    }
    boolean membersKept = steps.hasCapability(Capability.KEEPS_MEMBERS);
    steps.addStep(new Step.ChangeLearners(learners, false));
    if (membersKept && steps.drawOption(SOMETIMES)) {
      steps.addStep(new Step.ChangeLearners(learners.plus(voterChanges.drawVoter()), false));
    }
    if (membersKept && voterChangesPermitted && steps.drawOption(SOMETIMES)) {
      addChangeBesideLearners();
    }
    steps.addStep(USUALLY, new Step.CatchUp(learners));
    switch (random.nextInt(7)) {
      case 0, 5 -> addLaggingLearners(learners);
      case 1 -> steps.addStep(new Step.Snapshot(Nodes.ALL));
      case 2 -> steps.addStep(new Step.Transfer(learners));
      case 3, 4 -> addSplitWithLearners(learners);
      default -> {
        // The learners must not complete a quorum for a commit, a read or an election.
        steps.addStep(
            new Step.Isolate(
                learners.plus(
                    steps.drawOption(USUALLY) ? Nodes.LEADER : voterChanges.drawVoter())));
        steps.addWrites(8, false);
        steps.addStep(new Step.Wait(steps.drawElectionSpan()));
      }
    }
    if (settings.getLong(FaultSettings.CRASHES) > 0 && random.nextBoolean()) {
      steps.addCrash(random.nextBoolean() ? learners : Nodes.LEADER, steps.drawDuration());
    }
    steps.addStep(new Step.Heal(Nodes.ALL));
    steps.addWrites(4, true);
    steps.addStep(
        SOMETIMES, new Step.ChangeLearners(random.drawNodes(spares, random.nextInt(2)), false));
  }

  /** A voter leaves, and returns if it may. Neither request names a learner. */
  private void addChangeBesideLearners() {
    Nodes voters = voterChanges.getVoters();
    if (voters.countNamed() > 3
        || (voters.countNamed() == 3 && steps.hasCapability(Capability.SMALL_GROUPS))) {
      steps.addStep(
          new Step.ChangeVoters(voters.minus(voterChanges.drawVoter()), ChangeStage.COMMITTED));
      steps.addStep(new Step.ChangeVoters(voters, ChangeStage.COMMITTED));
    }
  }

  /** The learners need a snapshot, which may also be all that tells them of their promotion. */
  private void addLaggingLearners(Nodes learners) {
    steps.addStep(new Step.Isolate(learners));
    boolean changed = steps.drawOption(HALF, FaultSettings.VOTER_CHANGES);
    if (changed) {
      voterChanges.addChange(Nodes.NONE, ChangeStage.COMMITTED);
    }
    steps.addLag(learners);
    if (changed) {
      steps.addStep(new Step.Heal(Nodes.ALL));
      steps.addStep(new Step.CatchUp(learners));
      steps.addSuccessorCheck(USUALLY, learners);
    }
  }

  /**
   * A leader keeps only its learners, and may try to promote them. It must serve nothing once the
   * other voters have saved a write.
   */
  private void addSplitWithLearners(Nodes learners) {
    Nodes node = voterChanges.drawVoter();
    Nodes peers = voterChanges.getVoters().minus(node);
    Nodes isolated = learners.plus(node);
    if (peers.countNamed() < 2) {
      return;
    }
    steps.addStep(new Step.Elect(node));
    steps.addWrites(2, true);
    steps.addStep(new Step.CatchUp(Nodes.ALL));
    steps.addStep(new Step.Isolate(isolated));
    if (voterChangesPermitted && random.nextBoolean()) {
      Nodes voters = isolated.plus(random.drawNodes(peers, 1));
      steps.addStep(new Step.ChangeVoters(voters, ChangeStage.REQUESTED));
    }
    steps.addStep(new Step.Elect(peers));
    steps.addStep(new Step.Write(1));
    steps.addStep(new Step.Burst(random.drawBetween(1, 3), node, steps.drawOption(USUALLY)));
    steps.addStep(new Step.Wait(settings.getValue(EnvironmentSettings.HEARTBEAT_INTERVAL)));
  }

  private void addLostFile() {
    Nodes node = voterChanges.drawVoter();
    steps.addStep(HALF, new Step.Snapshot(node));
    steps.addWrites(12, true);
    steps.addStep(new Step.LoseFile(node, false));
    steps.addStep(HALF, new Step.Elect(node));
  }

  /** A snapshot or an install often follows, so that the calls which only they make fail too. */
  private void addStateMachineError() {
    Nodes node = voterChanges.drawVoter();
    steps.addStateMachineError(node, 20);
    if (steps.drawOption(SOMETIMES, FaultSettings.INSTALLS)) {
      steps.addLag(node);
      steps.addStep(new Step.Heal(node));
      steps.addStep(new Step.CatchUp(node));
    } else {
      steps.addStep(HALF, new Step.Snapshot(node));
    }
  }

  /** Names, orders and leases that depend on the wall clock show at the next snapshot or start. */
  private void addClockJump() {
    Nodes node = steps.drawOption(SOMETIMES) ? Nodes.LEADER : voterChanges.drawVoter();
    steps.addStep(HALF, new Step.Snapshot(node));
    steps.addClockJump(node);
    steps.addWrites(6, true);
    steps.addStep(HALF, new Step.Snapshot(node));
    if (random.nextBoolean()) {
      addRestart(node);
    }
  }

  /**
   * A disk stalls for so many heartbeats that whatever waits for it, such as the replies to a new
   * leader, exceeds the capacity of its queue.
   */
  private void addLongStall() {
    Nodes node = voterChanges.drawVoter();
    Duration stall =
        Collections.min(
            List.of(
                settings
                    .getValue(EnvironmentSettings.HEARTBEAT_INTERVAL)
                    .multipliedBy(3L << random.drawBetween(MIN_STALL_EXPONENT, MAX_STALL_EXPONENT)),
                Duration.ofHours(1)));
    steps.addStep(new Step.Heal(Nodes.ALL));
    steps.addStep(new Step.StallDisk(node, stall, random.nextBoolean() ? 0 : steps.drawExecutor()));
    steps.addStep(USUALLY, new Step.Elect(voterChanges.getVoters().minus(node)));
    steps.addWrites(4, false);
    steps.addStep(new Step.Wait(stall));
  }

  /** Each doubling of the period is half as likely, so each scale gets the same CPU time. */
  private void addIdlePeriod() {
    long timeoutCount = 10;
    while (timeoutCount < 500 && random.nextBoolean()) {
      timeoutCount *= 2;
    }
    Nodes node = voterChanges.drawVoter();
    steps.addStep(SOMETIMES, new Step.Isolate(node));
    steps.addStep(SOMETIMES, new Step.Snapshot(Nodes.ALL));
    Duration period =
        settings.getValue(EnvironmentSettings.ELECTION_TIMEOUT).multipliedBy(timeoutCount);
    steps.addStep(new Step.Wait(Collections.min(List.of(period, Duration.ofHours(1)))));
    steps.addStep(new Step.Heal(node));
    if (random.nextBoolean()) {
      addRestart(random.nextBoolean() ? Nodes.ALL : node);
    }
  }
}
