package io.crashpoint.simulator.schedule;

import static io.crashpoint.simulator.schedule.StepList.ALL;
import static io.crashpoint.simulator.schedule.StepList.LEADER;

import io.crashpoint.simulator.scenario.Action;
import io.crashpoint.simulator.scenario.RandomStream;
import io.crashpoint.simulator.scenario.Setting;
import io.crashpoint.simulator.scenario.Settings;

/**
 * Generates an episode in which a voter returns with an older copy of its disk. The engine skips a
 * rollback that is not detectable, so no order of steps can cause a false alarm.
 */
final class RollbackGenerator {
  private RollbackGenerator() {}

  static void addEpisode(StepList steps, Settings settings, RandomStream random, long voters) {
    boolean fullSize = settings.getLong(Setting.FULL_SIZE) != 0;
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
    steps.addStep(Action.ISOLATE, voters & ~node & ~lagging);
    steps.addStep(Action.ROLL_BACK_DISK, node);
    steps.addStep(Action.HEAL, lagging);
    steps.addStep(Action.WAIT, steps.drawElectionSpan());
    if (random.nextBoolean()) {
      steps.addCrash(node, steps.drawDuration());
      steps.addStep(Action.WAIT, steps.drawElectionSpan());
    }
    steps.addStep(Action.HEAL, ALL);
  }
}
