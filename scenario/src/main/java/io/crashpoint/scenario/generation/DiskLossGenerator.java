package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.generation.StepList.ALL;
import static io.crashpoint.scenario.generation.StepList.LEADER;

import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;

/** Generates the episodes in which a voter returns with an empty disk or an older copy of it. */
final class DiskLossGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final boolean fullSize;

  DiskLossGenerator(Settings settings, RandomStream random, StepList steps) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    fullSize = settings.getLong(Setting.FULL_SIZE) != 0;
  }

  /**
   * A voter loses its disk, often while its copy is needed for a majority and no leader can repair
   * it.
   */
  void addLostDisk(long voters) {
    long node = random.drawNodes(voters, 1);
    if (fullSize || random.drawPercent(30)) {
      steps.addStep(Action.LOSE_DISK, node);
      return;
    }
    long lagging = random.drawNodes(voters & ~node, (Long.bitCount(voters) - 1) / 2);
    long leader = random.drawNodes(voters & ~node & ~lagging, 1);
    steps.addStep(Action.ELECT, leader);
    steps.addStep(Action.ISOLATE, lagging);
    steps.addWrites(6, true);
    addLossWithoutLeader(Action.LOSE_DISK, node, lagging, voters);
  }

  /**
   * A voter returns with an older copy of its disk. The engine skips a rollback that is not
   * detectable, so no order of steps can cause a false alarm.
   */
  void addRollback(long voters) {
    long node = random.drawNodes(voters, 1);
    steps.addStep(Action.HEAL, ALL);
    // The copy is the disk at the node's latest start, so a restart gives it a history.
    if (random.drawPercent(80)) {
      steps.addCrash(node, StepList.UNTIL_RESTART);
      steps.addStep(Action.RESTART, node);
      steps.addStep(Action.CATCH_UP, node);
      steps.addStep(Action.WAIT, 2 * settings.getLong(Setting.HEARTBEAT_INTERVAL));
    }
    steps.addStepSometimes(40, Action.ELECT, random.nextBoolean() ? ALL : node);
    steps.addWrites(6, random.nextBoolean());
    steps.addStepSometimes(fullSize ? 0 : 25, Action.SNAPSHOT, random.nextBoolean() ? ALL : LEADER);
    if (fullSize || random.drawPercent(30)) {
      steps.addStep(Action.ROLL_BACK_DISK, node);
      return;
    }
    // Only the voters that lack the lost entries can expose the rollback, perhaps after a restart.
    long lagging = random.drawNodes(voters & ~node, (Long.bitCount(voters) - 1) / 2);
    steps.addStep(Action.ELECT, random.drawNodes(voters & ~lagging, 1));
    steps.addStep(Action.ISOLATE, lagging);
    steps.addWrites(6, true);
    if (random.nextBoolean()) {
      steps.addCrash(lagging, steps.drawDuration());
    }
    addLossWithoutLeader(Action.ROLL_BACK_DISK, node, lagging, voters);
  }

  /** After {@code loss}, {@code node} reaches only the {@code lagging} voters, and may restart. */
  private void addLossWithoutLeader(Action loss, long node, long lagging, long voters) {
    steps.addStep(Action.ISOLATE, voters & ~node & ~lagging);
    steps.addStep(loss, node);
    steps.addStep(Action.HEAL, lagging);
    steps.addStep(Action.WAIT, steps.drawElectionSpan());
    if (random.nextBoolean()) {
      steps.addCrash(node, steps.drawDuration());
      steps.addStep(Action.WAIT, steps.drawElectionSpan());
    }
    steps.addStep(Action.HEAL, ALL);
  }
}
