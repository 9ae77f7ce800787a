package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.step.Nodes.ALL;
import static io.crashpoint.scenario.step.Nodes.LEADER;

import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;

/**
 * Generates the step templates in which a voter returns with an empty disk or an older copy of it.
 */
final class DiskLossGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final boolean fullSize;

  DiskLossGenerator(Settings settings, RandomStream random, StepList steps) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    fullSize = settings.getValue(Setting.FULL_SIZE);
  }

  /**
   * A voter loses its disk, often while its copy is needed for a majority and no leader can repair
   * it.
   */
  void addLostDisk(Nodes voters) {
    Nodes node = random.drawNodes(voters, 1);
    if (fullSize || random.drawPercent(30)) {
      steps.addStep(new Step.LoseDisk(node));
      return;
    }
    Nodes lagging = random.drawNodes(voters.minus(node), (voters.countNamed() - 1) / 2);
    Nodes leader = random.drawNodes(voters.minus(node).minus(lagging), 1);
    steps.addStep(new Step.Elect(leader));
    steps.addStep(new Step.Isolate(lagging));
    steps.addWrites(6, true);
    addLossWithoutLeader(new Step.LoseDisk(node), node, lagging, voters);
  }

  /**
   * A voter returns with an older copy of its disk. The engine skips a rollback that is not
   * detectable, so no order of steps can cause a false alarm.
   */
  void addRollback(Nodes voters) {
    Nodes node = random.drawNodes(voters, 1);
    steps.addStep(new Step.Heal(ALL));
    // The copy is the disk at the node's latest start, so a restart gives it a history.
    if (random.drawPercent(80)) {
      steps.addCrash(node, StepList.UNTIL_RESTART);
      steps.addStep(new Step.Restart(node));
      steps.addStep(new Step.CatchUp(node));
      steps.addStep(new Step.Wait(settings.getValue(Setting.HEARTBEAT_INTERVAL).multipliedBy(2)));
    }
    steps.addStepSometimes(40, new Step.Elect(random.nextBoolean() ? ALL : node));
    steps.addWrites(6, random.nextBoolean());
    steps.addStepSometimes(
        fullSize ? 0 : 25, new Step.Snapshot(random.nextBoolean() ? ALL : LEADER));
    if (fullSize || random.drawPercent(30)) {
      steps.addStep(new Step.RollBackDisk(node));
      return;
    }
    // Only the voters that lack the lost entries can expose the rollback, perhaps after a restart.
    Nodes lagging = random.drawNodes(voters.minus(node), (voters.countNamed() - 1) / 2);
    steps.addStep(new Step.Elect(random.drawNodes(voters.minus(lagging), 1)));
    steps.addStep(new Step.Isolate(lagging));
    steps.addWrites(6, true);
    if (random.nextBoolean()) {
      steps.addCrash(lagging, steps.drawDuration());
    }
    addLossWithoutLeader(new Step.RollBackDisk(node), node, lagging, voters);
  }

  /** After {@code loss}, {@code node} reaches only the {@code lagging} voters, and may restart. */
  private void addLossWithoutLeader(Step loss, Nodes node, Nodes lagging, Nodes voters) {
    steps.addStep(new Step.Isolate(voters.minus(node).minus(lagging)));
    steps.addStep(loss);
    steps.addStep(new Step.Heal(lagging));
    steps.addStep(new Step.Wait(steps.drawElectionSpan()));
    if (random.nextBoolean()) {
      steps.addCrash(node, steps.drawDuration());
      steps.addStep(new Step.Wait(steps.drawElectionSpan()));
    }
    steps.addStep(new Step.Heal(ALL));
  }
}
