package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.setting.Nodes.ALL;
import static io.crashpoint.scenario.setting.Nodes.LEADER;

import io.crashpoint.scenario.distribution.SizePlan;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;

/** Generates the step templates for a {@link SizePlan}, and for slow nodes. */
final class LoadGenerator {
  private final SizePlan plan;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;

  LoadGenerator(
      SizePlan plan, RandomStream random, StepList steps, VoterChangeGenerator voterChanges) {
    this.plan = plan;
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
  }

  /**
   * Sends the large commands or the long series through each path of the library: replication, a
   * lagging node's catch-up or truncation, recovery from the log, and a snapshot.
   */
  void addLargeWrites() {
    Nodes node = voterChanges.drawVoter();
    boolean lagging = steps.drawOption(plan.entryCount() > 1 ? USUALLY : HALF);
    steps.addStep(new Step.Heal(ALL));
    if (lagging) {
      boolean diverged = steps.drawOption(SOMETIMES);
      steps.addStepIf(diverged, new Step.Elect(node));
      steps.addStep(new Step.Isolate(node));
      steps.addStepIf(diverged, new Step.Burst(plan.entryCount(), node));
    }
    if (plan.commandBytes() > 0) {
      steps.addStep(new Step.WriteSized(plan.commandBytes(), plan.entryCount(), false));
    } else if (random.nextBoolean()) {
      steps.addStep(new Step.Write(plan.entryCount()));
    } else {
      steps.addStep(new Step.Write(1));
      steps.addStep(new Step.Burst(plan.entryCount(), LEADER));
    }
    steps.addStep(USUALLY, new Step.Write(random.drawBetween(1, 4)));
    boolean snapshotFirst = steps.drawOption(SOMETIMES);
    steps.addStepIf(snapshotFirst, new Step.Snapshot(ALL));
    // A crash would discard an entry that the leader cannot replicate.
    steps.addStep(new Step.Settle());
    if (plan.settings().getLong(FaultSettings.CRASHES) > 0) {
      steps.addCrash(random.nextBoolean() ? ALL : node.plus(LEADER), steps.drawDuration());
    }
    steps.addWrites(4, true);
    steps.addStepIf(!snapshotFirst && steps.drawOption(HALF), new Step.Snapshot(ALL));
  }

  /** One snapshot is written, sent, installed, and loaded by a recovery. */
  void addSingleSnapshot() {
    Nodes node = voterChanges.drawVoter();
    Nodes others = voterChanges.getVoters().minus(node);
    steps.addStep(new Step.Elect(others.isEmpty() ? node : others));
    steps.addStep(new Step.Write(4));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Write(64));
    steps.addStep(new Step.Snapshot(LEADER));
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.CatchUp(node));
    if (plan.settings().getLong(FaultSettings.CRASHES) > 0) {
      steps.addCrash(node, steps.drawDuration());
    }
  }

  /** A node and its links are slow, but work, for some election timeouts. */
  void addSlowNode(Nodes node) {
    steps.addStep(
        new Step.SlowDown(
            node,
            random.drawMicros(
                plan.settings().getValue(EnvironmentSettings.ELECTION_TIMEOUT).dividedBy(2)),
            steps.drawElectionSpan()));
  }

  /** A node, or a new voter, needs the snapshot of a leader that keeps writing and compacting. */
  void addCatchUpUnderLoad() {
    if (steps.drawOption(USUALLY)) {
      steps.addStep(new Step.Isolate(voterChanges.drawVoter()));
      steps.addStep(new Step.Write(random.drawBetween(4, 24)));
      steps.addStep(new Step.Snapshot(ALL));
    }
    Nodes voters = Nodes.NONE;
    if (plan.settings().getLong(FaultSettings.VOTER_CHANGES) > 0) {
      voters =
          random.nextBoolean() ? voterChanges.getVoters() : voterChanges.drawNewVoters(Nodes.NONE);
    }
    steps.addStep(new Step.SettleUnderLoad(voters));
  }
}
