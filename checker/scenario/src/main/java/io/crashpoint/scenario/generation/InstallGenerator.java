package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.setting.Nodes.ALL;
import static io.crashpoint.scenario.setting.Nodes.LEADER;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import java.time.Duration;

/** Generates the step template in which a node installs a snapshot. */
final class InstallGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final boolean fullSize;

  InstallGenerator(
      Settings settings, RandomStream random, StepList steps, VoterChangeGenerator voterChanges) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
    fullSize = settings.getValue(ClusterSettings.FULL_SIZE);
  }

  /**
   * One or two nodes fall behind, perhaps across a voter change; the others compact; the nodes
   * return one at a time.
   */
  void addInstall() {
    Nodes first = voterChanges.drawVoter();
    Nodes second =
        voterChanges.getVoters().countNamed() >= 5 && steps.drawOption(fullSize ? RARELY : HALF)
            ? random.drawNodes(voterChanges.getVoters().minus(first), 1)
            : Nodes.NONE;
    boolean diverged = steps.drawOption(SOMETIMES);
    boolean down = steps.drawOption(fullSize ? RARELY : SOMETIMES, FaultSettings.CRASHES);
    steps.addStepIf(!fullSize && steps.drawOption(SOMETIMES), new Step.Snapshot(first));
    steps.addStepIf(diverged, new Step.Elect(first));
    steps.addStep(new Step.Isolate(first));
    steps.addStepIf(diverged, new Step.Burst(random.drawBetween(1, 30), first));
    if (!second.isEmpty()) {
      steps.addStep(HALF, new Step.Write(random.drawBetween(1, 5)));
      steps.addStep(new Step.Isolate(second));
    }
    if (down) {
      steps.addCrash(first, StepList.UNTIL_RESTART);
    }
    steps.addStep(new Step.Write(random.drawBetween(4, 24)));
    if (steps.drawOption(HALF) && voterChanges.hasRemainingChange()) {
      voterChanges.addVoterChange(first.plus(second));
      steps.addStep(USUALLY, new Step.Write(random.drawBetween(1, 12)));
    }
    steps.addStep(new Step.Snapshot(fullSize || random.nextBoolean() ? LEADER : ALL));
    steps.addStep(USUALLY, new Step.Write(random.drawBetween(1, 10), random.nextInt(2) == 1));
    if (random.drawPercent(settings.getLong(FaultSettings.INSTALL_CRASH_PERCENT))) {
      steps.addArmedFault(
          first,
          steps.drawCrash(steps.drawDuration(), Nodes.NONE),
          settings.getSnapshotChunkCount() + 8,
          PhaseFilter.INSTALL);
      steps.markLastStepRequested();
    }
    steps.addStepIf(down, new Step.Restart(first));
    if (!fullSize && steps.drawOption(SOMETIMES)) {
      // The node's own snapshot is still being written when the leader's arrives.
      steps.addStep(
          new Step.StallDisk(
              first,
              settings
                  .getValue(EnvironmentSettings.HEARTBEAT_INTERVAL)
                  .multipliedBy(random.drawBetween(1, 12)),
              steps.drawExecutor()));
      steps.addStep(new Step.Snapshot(first, false));
    }
    steps.addStep(new Step.Heal(first));
    if (!fullSize && steps.drawOption(SOMETIMES)) {
      steps.addStep(
          new Step.Wait(
              Duration.ofMillis(
                  random.drawBetween(
                      1,
                      settings
                          .getValue(EnvironmentSettings.HEARTBEAT_INTERVAL)
                          .multipliedBy(2)
                          .toMillis()))));
      boolean snapshot = random.nextInt(2) == 0;
      Nodes nodes = random.nextBoolean() ? first : ALL;
      steps.addStep(snapshot ? new Step.Snapshot(nodes) : new Step.Elect(nodes));
    }
    if (!fullSize && steps.drawOption(RARELY)) {
      addInterruptedTransfer(first);
    }
    steps.addStep(new Step.CatchUp(first));
    if (!second.isEmpty()) {
      steps.addStep(USUALLY, new Step.Elect(first));
      steps.addStep(new Step.Heal(second));
    }
    steps.addSuccessorCheck(SOMETIMES, first);
    if (!fullSize && steps.drawOption(SOMETIMES)) {
      steps.addWrites(6, random.nextBoolean());
      steps.addStep(new Step.Redeliver(first, random.nextInt(8)));
    }
    if (!fullSize && steps.drawOption(SOMETIMES)) {
      // What the install left in memory shows in the node's next snapshot.
      steps.addWrites(4, true);
      steps.addStep(new Step.Snapshot(first));
    }
  }

  /** A stalled disk holds the transfer open; it is cut off, and resumes with a newer snapshot. */
  private void addInterruptedTransfer(Nodes node) {
    Duration stall =
        settings
            .getValue(EnvironmentSettings.HEARTBEAT_INTERVAL)
            .multipliedBy(random.drawBetween(2, 4));
    steps.addStep(new Step.StallDisk(node, stall, steps.drawExecutor()));
    steps.addStep(new Step.Wait(stall));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Write(random.drawBetween(1, 12)));
    steps.addStep(
        new Step.Wait(
            settings
                .getValue(EnvironmentSettings.ELECTION_TIMEOUT)
                .multipliedBy(random.drawBetween(1, 4))));
    steps.addStep(new Step.Snapshot(LEADER));
    steps.addStep(new Step.Heal(node));
  }
}
