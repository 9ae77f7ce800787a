package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.step.Nodes.ALL;
import static io.crashpoint.scenario.step.Nodes.LEADER;

import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Generates the steps of a fresh seed: step templates of each kind that the settings ask for, in
 * random order, with traffic between them. It knows the protocol, not any library or bug.
 */
final class StepGenerator {
  private static final int MIN_VOTER_COUNT = 3;
  private static final int MAX_VOTER_COUNT = 7;

  private static final List<ChangeStage> UNFINISHED_STAGES =
      List.of(ChangeStage.REQUESTED, ChangeStage.FIRST_APPENDED, ChangeStage.FIRST_COMMITTED);

  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final boolean fullSize;

  /** The voters if every change so far took effect. */
  private Nodes voters;

  private long remainingVoterChanges;

  StepGenerator(Settings settings, long seed) {
    this.settings = settings;
    random = new RandomStream(seed, "steps", 0);
    steps = new StepList(settings, random);
    fullSize = settings.getValue(Setting.FULL_SIZE);
    voters = Nodes.createRange(settings.getInt(Setting.VOTERS));
    remainingVoterChanges = settings.getLong(Setting.VOTER_CHANGES);
  }

  List<Step> generateSteps() {
    List<Runnable> templates = new ArrayList<>();
    templates.addAll(Collections.nCopies(settings.getInt(Setting.INSTALLS), this::addInstall));
    templates.addAll(
        Collections.nCopies(settings.getInt(Setting.LEADER_CHANGES), this::addLeaderChange));
    templates.addAll(Collections.nCopies(settings.getInt(Setting.PARTITIONS), this::addPartition));
    templates.addAll(Collections.nCopies(settings.getInt(Setting.PAUSES), this::addPause));
    templates.addAll(
        Collections.nCopies(
            settings.getInt(Setting.VOTER_CHANGES), () -> addVoterChange(Nodes.NONE)));
    templates.addAll(Collections.nCopies(fullSize ? 0 : random.nextInt(3), this::addSnapshot));
    if (settings.getLong(Setting.RANDOM_STEPS) > 0) {
      templates.add(this::addRandomSteps);
    }
    DiskLossGenerator diskLosses = new DiskLossGenerator(settings, random, steps);
    if (random.drawPercent(settings.getLong(Setting.LOST_DISK_PERCENT))) {
      templates.add(() -> diskLosses.addLostDisk(voters));
    }
    if (random.drawPercent(settings.getLong(Setting.DISK_ROLLBACK_PERCENT))) {
      templates.add(() -> diskLosses.addRollback(voters));
    }
    long operationsPerGap = 2 * settings.getLong(Setting.WRITES) / (templates.size() + 1);
    steps.addStep(new Step.Elect(ALL));

    UniformFaultGenerator faults =
        new UniformFaultGenerator(settings, random, steps, templates.size());
    faults.addFaults(0, voters);
    steps.addWrites(operationsPerGap, true);
    for (int index = 1; !templates.isEmpty(); index++) {
      faults.addFaults(index, voters);
      templates.remove(random.nextInt(templates.size())).run();
      steps.addWrites(operationsPerGap, fullSize || random.drawPercent(70));
    }
    return steps.getSteps();
  }

  /**
   * One or two nodes fall behind, perhaps across a voter change; the others compact; the nodes
   * return one at a time.
   */
  private void addInstall() {
    Nodes first = drawVoter();
    Nodes second =
        voters.countNamed() >= 5 && steps.drawOption(fullSize ? 10 : 50)
            ? random.drawNodes(voters.minus(first), 1)
            : Nodes.NONE;
    boolean diverged = steps.drawOption(30);
    boolean down = steps.drawOption(fullSize ? 10 : 25);
    steps.addStepSometimes(fullSize ? 0 : 30, new Step.Snapshot(first));
    steps.addStepSometimes(diverged ? 100 : 0, new Step.Elect(first));
    steps.addStep(new Step.Isolate(first));
    steps.addStepSometimes(diverged ? 100 : 0, new Step.Burst(random.drawBetween(1, 30), first));
    if (!second.isEmpty()) {
      steps.addStepSometimes(50, new Step.Write(random.drawBetween(1, 5)));
      steps.addStep(new Step.Isolate(second));
    }
    if (down) {
      steps.addCrash(first, StepList.UNTIL_RESTART);
    }
    steps.addStep(new Step.Write(random.drawBetween(4, 24)));
    if (steps.drawOption(60) && remainingVoterChanges > 0) {
      addVoterChange(first.plus(second));
      steps.addStepSometimes(70, new Step.Write(random.drawBetween(1, 12)));
    }
    steps.addStep(new Step.Snapshot(fullSize || random.nextBoolean() ? LEADER : ALL));
    steps.addStepSometimes(70, new Step.Write(random.drawBetween(1, 10), random.nextInt(2) == 1));
    if (random.drawPercent(settings.getLong(Setting.INSTALL_CRASH_PERCENT))) {
      steps.addArmedFault(
          first,
          steps.drawCrash(steps.drawDuration(), Nodes.NONE),
          settings.getSnapshotChunkCount() + 8,
          PhaseFilter.INSTALL);
    }
    steps.addStepSometimes(down ? 100 : 0, new Step.Restart(first));
    if (!fullSize && steps.drawOption(25)) {
      // The node's own snapshot is still being written when the leader's arrives.
      steps.addStep(
          new Step.StallDisk(
              first,
              settings.getValue(Setting.HEARTBEAT_INTERVAL).multipliedBy(random.drawBetween(1, 12)),
              random.nextInt(4)));
      steps.addStep(new Step.Snapshot(first, false));
    }
    steps.addStep(new Step.Heal(first));
    if (!fullSize && steps.drawOption(25)) {
      steps.addStep(
          new Step.Wait(
              Duration.ofMillis(
                  random.drawBetween(
                      1,
                      settings.getValue(Setting.HEARTBEAT_INTERVAL).multipliedBy(2).toMillis()))));
      boolean snapshot = random.nextInt(2) == 0;
      Nodes nodes = random.nextBoolean() ? first : ALL;
      steps.addStep(snapshot ? new Step.Snapshot(nodes) : new Step.Elect(nodes));
    }
    if (!fullSize && steps.drawOption(15)) {
      addInterruptedTransfer(first);
    }
    steps.addStep(new Step.CatchUp(first));
    if (!second.isEmpty()) {
      steps.addStepSometimes(70, new Step.Elect(first));
      steps.addStep(new Step.Heal(second));
    }
    if (!fullSize && steps.drawOption(30)) {
      steps.addWrites(6, random.nextBoolean());
      steps.addStep(new Step.Redeliver(first, random.nextInt(8)));
    }
    if (!fullSize && steps.drawOption(25)) {
      // What the install left in memory shows in the node's next snapshot.
      steps.addWrites(4, true);
      steps.addStep(new Step.Snapshot(first));
    }
  }

  /** A stalled disk holds the transfer open; it is cut off, and resumes with a newer snapshot. */
  private void addInterruptedTransfer(Nodes node) {
    Duration stall =
        settings.getValue(Setting.HEARTBEAT_INTERVAL).multipliedBy(random.drawBetween(2, 4));
    steps.addStep(new Step.StallDisk(node, stall, random.nextInt(4)));
    steps.addStep(new Step.Wait(stall));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Write(random.drawBetween(1, 12)));
    steps.addStep(
        new Step.Wait(
            settings.getValue(Setting.ELECTION_TIMEOUT).multipliedBy(random.drawBetween(1, 4))));
    steps.addStep(new Step.Snapshot(LEADER));
    steps.addStep(new Step.Heal(node));
  }

  /**
   * The leader hands over, crashes, or is cut off with entries that reach at most a minority;
   * sometimes several times in a row.
   */
  private void addLeaderChange() {
    switch (random.nextInt(8)) {
      case 0 -> steps.addStep(new Step.Transfer(drawVoter()));
      case 1 -> steps.addStep(new Step.Elect(drawVoter()));
      case 2 -> {
        steps.addStep(new Step.Burst(random.drawBetween(1, 8), LEADER));
        steps.addStep(
            new Step.Wait(
                random.drawMicros(
                    settings
                        .getValue(Setting.NETWORK_DELAY)
                        .plus(settings.getValue(Setting.DISK_LATENCY))
                        .multipliedBy(2))));
        steps.addCrash(LEADER, steps.drawDuration());
      }
      case 3 -> addReturningLeader();
      default -> {
        do {
          addDeposedLeader();
        } while (random.drawPercent(30));
      }
    }
  }

  /**
   * A leader that was cut off restarts, wins again with its uncommitted suffix, extends it and is
   * deposed.
   */
  private void addReturningLeader() {
    Nodes node = drawVoter();
    steps.addStep(new Step.Elect(node));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Burst(random.drawBetween(1, 6), node));
    steps.addStep(new Step.Wait(settings.getValue(Setting.DISK_LATENCY).multipliedBy(5)));
    steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.Elect(node));
    addDeposedLeader();
  }

  private void addDeposedLeader() {
    Nodes follower = voters.countNamed() >= 5 && random.nextBoolean() ? drawVoter() : Nodes.NONE;
    if (!fullSize && steps.drawOption(30)) {
      steps.addStep(
          new Step.Snapshot(random.drawNodes(voters, 1 + random.nextInt(voters.countNamed()))));
      steps.addWrites(4, true);
    }
    // Storage work of the old term is still in flight when the new leader's entries arrive.
    steps.addStepSometimes(
        35, new Step.StallDisk(LEADER.plus(follower), steps.drawElectionSpan(), random.nextInt(4)));
    steps.addStep(new Step.Isolate(LEADER.plus(follower)));
    steps.addStep(new Step.Burst(random.drawBetween(1, random.nextBoolean() ? 4 : 30), LEADER));
    if (settings.getLong(Setting.VOTER_CHANGES) > 0 && steps.drawOption(40)) {
      steps.addStep(new Step.ChangeVoters(drawNewVoters(Nodes.NONE), ChangeStage.FIRST_APPENDED));
      steps.addStepSometimes(fullSize ? 0 : 50, new Step.Snapshot(LEADER));
    }
    if (steps.drawOption(25)) {
      steps.addStep(new Step.Wait(settings.getValue(Setting.DISK_LATENCY).multipliedBy(5)));
      steps.addCrash(LEADER, steps.drawDuration());
    }
    steps.addStep(new Step.Elect(ALL));
    steps.addStepSometimes(70, new Step.Write(random.drawBetween(1, 12)));
    steps.addStepSometimes(25, new Step.Elect(ALL));
    steps.addStepSometimes(
        20, new Step.StallDisk(drawVoter(), steps.drawDuration(), random.nextInt(4)));
    steps.addStep(new Step.Heal(ALL));
  }

  private void addRandomSteps() {
    for (int index = 0; index < settings.getInt(Setting.RANDOM_STEPS); index++) {
      Nodes node = random.drawPercent(30) ? LEADER : drawVoter();
      switch (random.nextInt(16)) {
        case 0, 1 -> steps.addStep(new Step.Isolate(node));
        case 2, 3, 4 -> steps.addStep(new Step.Heal(random.drawPercent(60) ? ALL : node));
        case 5, 6 -> steps.addWrites(8, random.nextBoolean());
        case 7 -> steps.addStep(new Step.Burst(random.drawBetween(1, 10), LEADER));
        case 8, 9 -> steps.addStep(new Step.Snapshot(node, random.nextInt(2) == 1));
        case 10 -> steps.addStep(new Step.Elect(random.nextBoolean() ? ALL : node));
        case 11 -> steps.addCrash(node, steps.drawDuration());
        case 12 ->
            steps.addStep(
                new Step.StallDisk(
                    node,
                    random.nextBoolean() ? steps.drawElectionSpan() : steps.drawDuration(),
                    random.nextInt(4)));
        case 13 -> steps.addStep(new Step.Wait(steps.drawDuration()));
        case 14 -> steps.addStep(new Step.Redeliver(node, random.nextInt(16)));
        default -> {
          if (settings.getLong(Setting.VOTER_CHANGES) > 0) {
            voters = drawNewVoters(Nodes.NONE);
            steps.addStep(new Step.ChangeVoters(voters, random.drawElement(UNFINISHED_STAGES)));
          }
        }
      }
    }
    steps.addStep(new Step.Heal(ALL));
  }

  private void addPartition() {
    Nodes nodes =
        random
            .drawNodes(voters, 1 + random.nextInt(Math.max(1, voters.countNamed() / 2)))
            .plus(random.drawPercent(20) ? LEADER : Nodes.NONE);
    switch (random.nextInt(4)) {
      case 0 -> steps.addStep(new Step.Block(nodes, ALL));
      case 1 -> steps.addStep(new Step.Block(ALL, nodes));
      case 2 -> steps.addStep(new Step.Block(LEADER, nodes));
      default -> steps.addStep(new Step.Isolate(nodes));
    }
    steps.addWrites(12, false);
    steps.addStep(new Step.Wait(steps.drawDuration()));
    steps.addStepSometimes(fullSize ? 100 : 85, new Step.Heal(ALL));
    steps.addStepSometimes(
        fullSize ? 0 : 30, new Step.Redeliver(drawVoter(), random.drawBetween(1, 24)));
  }

  private void addPause() {
    Nodes node = random.nextBoolean() ? LEADER : drawVoter();
    if (random.nextBoolean()) {
      steps.addStep(new Step.Pause(node, steps.drawDuration()));
    } else {
      steps.addStep(new Step.StallDisk(node, steps.drawDuration(), random.nextInt(4)));
    }
  }

  private void addSnapshot() {
    steps.addStepSometimes(70, new Step.Write(random.drawBetween(2, 10), false));
    steps.addStep(
        new Step.Wait(random.drawMicros(settings.getValue(Setting.DISK_LATENCY).multipliedBy(4))));
    steps.addStep(
        new Step.Snapshot(random.nextBoolean() ? ALL : drawVoter(), random.nextInt(2) == 1));
  }

  /**
   * Changes the voters but retains {@code retained}; a change that is left unfinished meets a
   * snapshot, an election or a restart.
   */
  private void addVoterChange(Nodes retained) {
    if (remainingVoterChanges == 0) {
      return;
    }
    remainingVoterChanges--;
    voters = drawNewVoters(retained);
    steps.addStepSometimes(20, new Step.Elect(ALL));
    if (random.nextBoolean()) {
      steps.addStep(new Step.ChangeVoters(voters, random.drawElement(UNFINISHED_STAGES)));
      switch (random.nextInt(4)) {
        case 0 -> steps.addStep(new Step.Snapshot(fullSize ? LEADER : ALL));
        case 1 -> steps.addStep(new Step.Elect(ALL));
        case 2 -> steps.addCrash(random.nextBoolean() ? LEADER : drawVoter(), steps.drawDuration());
        default -> voters = drawNewVoters(retained);
      }
    }
    steps.addStep(
        new Step.ChangeVoters(
            voters, (random.drawPercent(80) ? ChangeStage.COMMITTED : ChangeStage.REQUESTED)));
  }

  /**
   * Returns the voters after adding, removing or replacing one or two; a removed node may be added
   * again later.
   */
  private Nodes drawNewVoters(Nodes retained) {
    Nodes others = Nodes.createRange(settings.getNodeCount()).minus(voters);
    int count = random.drawPercent(75) ? 1 : 2;
    int kind = random.nextInt(4);
    Nodes added = kind == 0 ? Nodes.NONE : random.drawNodes(others, count);
    Nodes removed = kind == 1 ? Nodes.NONE : random.drawNodes(voters.minus(retained), count);
    Nodes changed = voters.plus(added).minus(removed);
    int size = changed.countNamed();
    if (!changed.equals(voters)
        && size >= Math.min(MIN_VOTER_COUNT, settings.getInt(Setting.VOTERS))
        && size <= MAX_VOTER_COUNT) {
      return changed;
    }
    Nodes replacement = random.drawNodes(others, 1);
    return replacement.isEmpty()
        ? voters
        : voters.plus(replacement).minus(random.drawNodes(voters.minus(retained), 1));
  }

  private Nodes drawVoter() {
    return random.drawNodes(voters, 1);
  }
}
