package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.generation.StepList.ALL;
import static io.crashpoint.scenario.generation.StepList.LEADER;

import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Generates the steps of a fresh seed: episodes of each kind that the settings ask for, in random
 * order, with traffic between them. It knows the protocol, not any library or bug.
 */
final class StepGenerator {
  private static final int MIN_VOTER_COUNT = 3;
  private static final int MAX_VOTER_COUNT = 7;

  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final boolean fullSize;

  /** The voters if every change so far took effect. */
  private long voters;

  private long remainingVoterChanges;

  StepGenerator(Settings settings, long seed) {
    this.settings = settings;
    random = new RandomStream(seed, "steps", 0);
    steps = new StepList(settings, random);
    fullSize = settings.getLong(Setting.FULL_SIZE) != 0;
    voters = settings.getInitialVoters();
    remainingVoterChanges = settings.getLong(Setting.VOTER_CHANGES);
  }

  List<Step> generateSteps() {
    List<Runnable> episodes = new ArrayList<>();
    episodes.addAll(Collections.nCopies(settings.getInt(Setting.INSTALLS), this::addInstall));
    episodes.addAll(
        Collections.nCopies(settings.getInt(Setting.LEADER_CHANGES), this::addLeaderChange));
    episodes.addAll(Collections.nCopies(settings.getInt(Setting.PARTITIONS), this::addPartition));
    episodes.addAll(Collections.nCopies(settings.getInt(Setting.PAUSES), this::addPause));
    episodes.addAll(
        Collections.nCopies(settings.getInt(Setting.VOTER_CHANGES), () -> addVoterChange(0)));
    episodes.addAll(Collections.nCopies(fullSize ? 0 : random.nextInt(3), this::addSnapshot));
    if (settings.getLong(Setting.RANDOM_STEPS) > 0) {
      episodes.add(this::addRandomSteps);
    }
    DiskLossGenerator diskLosses = new DiskLossGenerator(settings, random, steps);
    if (random.drawPercent(settings.getLong(Setting.LOST_DISK_PERCENT))) {
      episodes.add(() -> diskLosses.addLostDisk(voters));
    }
    if (random.drawPercent(settings.getLong(Setting.DISK_ROLLBACK_PERCENT))) {
      episodes.add(() -> diskLosses.addRollback(voters));
    }
    long operationsPerGap = 2 * settings.getLong(Setting.WRITES) / (episodes.size() + 1);
    steps.addStep(Action.ELECT, ALL);

    UniformFaultGenerator faults =
        new UniformFaultGenerator(settings, random, steps, episodes.size());
    faults.addFaults(0, voters);
    steps.addWrites(operationsPerGap, true);
    for (int index = 1; !episodes.isEmpty(); index++) {
      faults.addFaults(index, voters);
      episodes.remove(random.nextInt(episodes.size())).run();
      steps.addWrites(operationsPerGap, fullSize || random.drawPercent(70));
    }
    return steps.getSteps();
  }

  /**
   * One or two nodes fall behind, perhaps across a voter change; the others compact; the nodes
   * return one at a time.
   */
  private void addInstall() {
    long first = drawVoter();
    long second =
        Long.bitCount(voters) >= 5 && steps.drawOption(fullSize ? 10 : 50)
            ? random.drawNodes(voters & ~first, 1)
            : 0;
    boolean diverged = steps.drawOption(30);
    boolean down = steps.drawOption(fullSize ? 10 : 25);
    steps.addStepSometimes(fullSize ? 0 : 30, Action.SNAPSHOT, first);
    steps.addStepSometimes(diverged ? 100 : 0, Action.ELECT, first);
    steps.addStep(Action.ISOLATE, first);
    steps.addStepSometimes(diverged ? 100 : 0, Action.BURST, random.drawBetween(1, 30), first);
    if (second != 0) {
      steps.addStepSometimes(50, Action.WRITE, random.drawBetween(1, 5));
      steps.addStep(Action.ISOLATE, second);
    }
    if (down) {
      steps.addCrash(first, StepList.UNTIL_RESTART);
    }
    steps.addStep(Action.WRITE, random.drawBetween(4, 24));
    if (steps.drawOption(60) && remainingVoterChanges > 0) {
      addVoterChange(first | second);
      steps.addStepSometimes(70, Action.WRITE, random.drawBetween(1, 12));
    }
    steps.addStep(Action.SNAPSHOT, fullSize || random.nextBoolean() ? LEADER : ALL);
    steps.addStepSometimes(70, Action.WRITE, random.drawBetween(1, 10), random.nextInt(2));
    if (random.drawPercent(settings.getLong(Setting.INSTALL_CRASH_PERCENT))) {
      steps.addArmedFault(
          first,
          steps.drawCrash(steps.drawDuration(), 0),
          settings.getSnapshotChunkCount() + 8,
          Phase.INSTALL.ordinal());
    }
    steps.addStepSometimes(down ? 100 : 0, Action.RESTART, first);
    if (!fullSize && steps.drawOption(25)) {
      // The node's own snapshot is still being written when the leader's arrives.
      steps.addStep(
          Action.STALL_DISK,
          first,
          random.drawBetween(1, 12) * settings.getLong(Setting.HEARTBEAT_INTERVAL),
          random.nextInt(4));
      steps.addStep(Action.SNAPSHOT, first, 0);
    }
    steps.addStep(Action.HEAL, first);
    if (!fullSize && steps.drawOption(25)) {
      steps.addStep(
          Action.WAIT,
          random.drawBetween(1, 2 * settings.getLong(Setting.HEARTBEAT_INTERVAL) / 1000) * 1000);
      steps.addStep(
          random.drawElement(List.of(Action.SNAPSHOT, Action.ELECT)),
          random.nextBoolean() ? first : ALL);
    }
    if (!fullSize && steps.drawOption(15)) {
      addInterruptedTransfer(first);
    }
    steps.addStep(Action.CATCH_UP, first);
    if (second != 0) {
      steps.addStepSometimes(70, Action.ELECT, first);
      steps.addStep(Action.HEAL, second);
    }
    if (!fullSize && steps.drawOption(30)) {
      steps.addWrites(6, random.nextBoolean());
      steps.addStep(Action.REDELIVER, first, random.nextInt(8));
    }
    if (!fullSize && steps.drawOption(25)) {
      // What the install left in memory shows in the node's next snapshot.
      steps.addWrites(4, true);
      steps.addStep(Action.SNAPSHOT, first);
    }
  }

  /** A stalled disk holds the transfer open; it is cut off, and resumes with a newer snapshot. */
  private void addInterruptedTransfer(long node) {
    long stallMicros = random.drawBetween(2, 4) * settings.getLong(Setting.HEARTBEAT_INTERVAL);
    steps.addStep(Action.STALL_DISK, node, stallMicros, random.nextInt(4));
    steps.addStep(Action.WAIT, stallMicros);
    steps.addStep(Action.ISOLATE, node);
    steps.addStep(Action.WRITE, random.drawBetween(1, 12));
    steps.addStep(
        Action.WAIT, random.drawBetween(1, 4) * settings.getLong(Setting.ELECTION_TIMEOUT));
    steps.addStep(Action.SNAPSHOT, LEADER);
    steps.addStep(Action.HEAL, node);
  }

  /**
   * The leader hands over, crashes, or is cut off with entries that reach at most a minority;
   * sometimes several times in a row.
   */
  private void addLeaderChange() {
    switch (random.nextInt(8)) {
      case 0 -> steps.addStep(Action.TRANSFER, drawVoter());
      case 1 -> steps.addStep(Action.ELECT, drawVoter());
      case 2 -> {
        steps.addStep(Action.BURST, random.drawBetween(1, 8), LEADER);
        steps.addStep(
            Action.WAIT,
            random.drawBetween(
                1,
                2
                    * (settings.getLong(Setting.NETWORK_DELAY)
                        + settings.getLong(Setting.DISK_LATENCY))));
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
    long node = drawVoter();
    steps.addStep(Action.ELECT, node);
    steps.addStep(Action.ISOLATE, node);
    steps.addStep(Action.BURST, random.drawBetween(1, 6), node);
    steps.addStep(Action.WAIT, 5 * settings.getLong(Setting.DISK_LATENCY));
    steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME_MICROS);
    steps.addStep(Action.HEAL, node);
    steps.addStep(Action.ELECT, node);
    addDeposedLeader();
  }

  private void addDeposedLeader() {
    long follower = Long.bitCount(voters) >= 5 && random.nextBoolean() ? drawVoter() : 0;
    if (!fullSize && steps.drawOption(30)) {
      steps.addStep(
          Action.SNAPSHOT, random.drawNodes(voters, 1 + random.nextInt(Long.bitCount(voters))));
      steps.addWrites(4, true);
    }
    // Storage work of the old term is still in flight when the new leader's entries arrive.
    steps.addStepSometimes(
        35, Action.STALL_DISK, LEADER | follower, steps.drawElectionSpan(), random.nextInt(4));
    steps.addStep(Action.ISOLATE, LEADER | follower);
    steps.addStep(Action.BURST, random.drawBetween(1, random.nextBoolean() ? 4 : 30), LEADER);
    if (settings.getLong(Setting.VOTER_CHANGES) > 0 && steps.drawOption(40)) {
      steps.addStep(Action.CHANGE_VOTERS, drawNewVoters(0), ChangeStage.FIRST_APPENDED.ordinal());
      steps.addStepSometimes(fullSize ? 0 : 50, Action.SNAPSHOT, LEADER);
    }
    if (steps.drawOption(25)) {
      steps.addStep(Action.WAIT, 5 * settings.getLong(Setting.DISK_LATENCY));
      steps.addCrash(LEADER, steps.drawDuration());
    }
    steps.addStep(Action.ELECT, ALL);
    steps.addStepSometimes(70, Action.WRITE, random.drawBetween(1, 12));
    steps.addStepSometimes(25, Action.ELECT, ALL);
    steps.addStepSometimes(
        20, Action.STALL_DISK, drawVoter(), steps.drawDuration(), random.nextInt(4));
    steps.addStep(Action.HEAL, ALL);
  }

  private void addRandomSteps() {
    for (int index = 0; index < settings.getInt(Setting.RANDOM_STEPS); index++) {
      long node = random.drawPercent(30) ? LEADER : drawVoter();
      switch (random.nextInt(16)) {
        case 0, 1 -> steps.addStep(Action.ISOLATE, node);
        case 2, 3, 4 -> steps.addStep(Action.HEAL, random.drawPercent(60) ? ALL : node);
        case 5, 6 -> steps.addWrites(8, random.nextBoolean());
        case 7 -> steps.addStep(Action.BURST, random.drawBetween(1, 10), LEADER);
        case 8, 9 -> steps.addStep(Action.SNAPSHOT, node, random.nextInt(2));
        case 10 -> steps.addStep(Action.ELECT, random.nextBoolean() ? ALL : node);
        case 11 -> steps.addCrash(node, steps.drawDuration());
        case 12 ->
            steps.addStep(
                Action.STALL_DISK,
                node,
                random.nextBoolean() ? steps.drawElectionSpan() : steps.drawDuration(),
                random.nextInt(4));
        case 13 -> steps.addStep(Action.WAIT, steps.drawDuration());
        case 14 -> steps.addStep(Action.REDELIVER, node, random.nextInt(16));
        default -> {
          if (settings.getLong(Setting.VOTER_CHANGES) > 0) {
            voters = drawNewVoters(0);
            steps.addStep(
                Action.CHANGE_VOTERS, voters, random.nextInt(ChangeStage.COMMITTED.ordinal()));
          }
        }
      }
    }
    steps.addStep(Action.HEAL, ALL);
  }

  private void addPartition() {
    long nodes =
        random.drawNodes(voters, 1 + random.nextInt(Math.max(1, Long.bitCount(voters) / 2)))
            | (random.drawPercent(20) ? LEADER : 0);
    switch (random.nextInt(4)) {
      case 0 -> steps.addStep(Action.BLOCK, nodes, ALL);
      case 1 -> steps.addStep(Action.BLOCK, ALL, nodes);
      case 2 -> steps.addStep(Action.BLOCK, LEADER, nodes);
      default -> steps.addStep(Action.ISOLATE, nodes);
    }
    steps.addWrites(12, false);
    steps.addStep(Action.WAIT, steps.drawDuration());
    steps.addStepSometimes(fullSize ? 100 : 85, Action.HEAL, ALL);
    steps.addStepSometimes(
        fullSize ? 0 : 30, Action.REDELIVER, drawVoter(), random.drawBetween(1, 24));
  }

  private void addPause() {
    long node = random.nextBoolean() ? LEADER : drawVoter();
    if (random.nextBoolean()) {
      steps.addStep(Action.PAUSE, node, steps.drawDuration());
    } else {
      steps.addStep(Action.STALL_DISK, node, steps.drawDuration(), random.nextInt(4));
    }
  }

  private void addSnapshot() {
    steps.addStepSometimes(70, Action.WRITE, random.drawBetween(2, 10), 0);
    steps.addStep(Action.WAIT, random.drawBetween(1, 4 * settings.getLong(Setting.DISK_LATENCY)));
    steps.addStep(Action.SNAPSHOT, random.nextBoolean() ? ALL : drawVoter(), random.nextInt(2));
  }

  /**
   * Changes the voters but retains {@code retained}; a change that is left unfinished meets a
   * snapshot, an election or a restart.
   */
  private void addVoterChange(long retained) {
    if (remainingVoterChanges == 0) {
      return;
    }
    remainingVoterChanges--;
    voters = drawNewVoters(retained);
    steps.addStepSometimes(20, Action.ELECT, ALL);
    if (random.nextBoolean()) {
      steps.addStep(Action.CHANGE_VOTERS, voters, random.nextInt(ChangeStage.COMMITTED.ordinal()));
      switch (random.nextInt(4)) {
        case 0 -> steps.addStep(Action.SNAPSHOT, fullSize ? LEADER : ALL);
        case 1 -> steps.addStep(Action.ELECT, ALL);
        case 2 -> steps.addCrash(random.nextBoolean() ? LEADER : drawVoter(), steps.drawDuration());
        default -> voters = drawNewVoters(retained);
      }
    }
    steps.addStep(
        Action.CHANGE_VOTERS,
        voters,
        (random.drawPercent(80) ? ChangeStage.COMMITTED : ChangeStage.REQUESTED).ordinal());
  }

  /**
   * Returns the voters after adding, removing or replacing one or two; a removed node may be added
   * again later.
   */
  private long drawNewVoters(long retained) {
    long others = ((1L << settings.getNodeCount()) - 1) & ~voters;
    int count = random.drawPercent(75) ? 1 : 2;
    int kind = random.nextInt(4);
    long added = kind == 0 ? 0 : random.drawNodes(others, count);
    long removed = kind == 1 ? 0 : random.drawNodes(voters & ~retained, count);
    long changed = (voters | added) & ~removed;
    int size = Long.bitCount(changed);
    if (changed != voters
        && size >= Math.min(MIN_VOTER_COUNT, settings.getInt(Setting.VOTERS))
        && size <= MAX_VOTER_COUNT) {
      return changed;
    }
    long replacement = random.drawNodes(others, 1);
    return replacement == 0
        ? voters
        : (voters | replacement) & ~random.drawNodes(voters & ~retained, 1);
  }

  private long drawVoter() {
    return random.drawNodes(voters, 1);
  }
}
