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
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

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
    fullSize = settings.getValue(ClusterSettings.FULL_SIZE);
  }

  /**
   * A voter loses its disk, often while its copy is needed for a majority and no leader can repair
   * it.
   */
  void addLostDisk(Nodes voters) {
    if (drawSeveralDisks(voters)) {
      addLossOfMinority(voters, Step.LoseDisk::new);
      return;
    }
    Nodes node = random.drawNodes(voters, 1);
    if (fullSize || steps.drawOption(SOMETIMES)) {
      if (!fullSize && random.nextBoolean()) {
        // What the leader remembers of a transfer must not outlive the disk that received it.
        steps.addLag(node);
        steps.addStep(new Step.Heal(node));
        steps.addStep(new Step.CatchUp(node));
      }
      steps.addStep(new Step.LoseDisk(node));
      return;
    }
    Nodes lagging = random.drawNodes(voters.minus(node), (voters.countNamed() - 1) / 2);
    Nodes leader = random.drawNodes(voters.minus(node).minus(lagging), 1);
    steps.addStep(new Step.Elect(leader));
    steps.addStep(new Step.Isolate(lagging));
    steps.addWrites(6, true);
    addLossWithoutLeader(new Step.LoseDisk(node), node, lagging);
  }

  /** A voter returns with a copy of its disk from any earlier moment. */
  void addRollback(VoterChangeGenerator voterChanges) {
    Nodes voters = voterChanges.getVoters();
    if (drawSeveralDisks(voters)) {
      addLossOfMinority(voters, node -> new Step.RollBackDisk(node, 0));
      return;
    }
    Nodes node = random.drawNodes(voters, 1);
    steps.addStep(new Step.Heal(ALL));
    if (!fullSize && steps.drawOption(RARELY)) {
      addRollbackOfNewLeader(node);
      return;
    }
    steps.addStep(SOMETIMES, new Step.Elect(node));
    Step copy = new Step.CopyDisk(node, drawEventCount());
    if (steps.drawOption(SOMETIMES)) {
      steps.insertStepAtRandom(copy);
    } else {
      steps.addStep(copy);
    }
    steps.addStep(SOMETIMES, new Step.Elect(random.nextBoolean() ? ALL : node));
    if (steps.drawOption(HALF)) {
      steps.addWrites(6, random.nextBoolean());
    }
    steps.addStepIf(
        !fullSize && steps.drawOption(SOMETIMES),
        new Step.Snapshot(random.nextBoolean() ? ALL : LEADER));
    if (fullSize || steps.drawOption(RARELY)) {
      steps.addStep(new Step.RollBackDisk(node, drawEventCount()));
    } else if (settings.getLong(FaultSettings.VOTER_CHANGES) > 0 && steps.drawOption(SOMETIMES)) {
      addRollbackAmongFormerVoters(node, voterChanges);
    } else if (steps.drawOption(SOMETIMES)) {
      addRollbackInElection(node, voters);
    } else {
      addRollbackAcrossPartition(node, voterChanges);
    }
  }

  private boolean drawSeveralDisks(Nodes voters) {
    return !fullSize
        && voters.countNamed() >= 5
        && steps.hasCapability(Capability.MINORITY_DISK_LOSS)
        && random.nextBoolean();
  }

  /**
   * The largest minority forgets what it saved with a bare majority, and meets the other voters.
   */
  private void addLossOfMinority(Nodes voters, Function<Nodes, Step> lossOfNode) {
    int count = (voters.countNamed() - 1) / 2;
    Nodes lost = random.drawNodes(voters, count);
    Nodes lagging = random.drawNodes(voters.minus(lost), count);
    List<Nodes> nodes =
        Arrays.stream(NodeSet.toArray(lost.named())).mapToObj(Nodes::createSingleton).toList();
    steps.addStep(new Step.Heal(ALL));
    nodes.forEach(node -> steps.addStep(new Step.CopyDisk(node, drawEventCount())));
    steps.addStep(new Step.Isolate(lagging));
    steps.addStep(new Step.Elect(random.drawNodes(voters.minus(lagging), 1)));
    steps.addWrites(6, true);
    steps.addStep(USUALLY, new Step.Isolate(voters.minus(lost).minus(lagging)));
    for (Nodes node : nodes.subList(1, count)) {
      boolean emptied = steps.drawOption(SOMETIMES, FaultSettings.LOST_DISK_PERCENT);
      steps.addStep(emptied ? new Step.LoseDisk(node) : lossOfNode.apply(node));
    }
    addLossWithoutLeader(lossOfNode.apply(nodes.get(0)), lost, lagging);
  }

  /**
   * Returns 0 for now, or a count of the node's next events that is more often small than large.
   */
  private long drawEventCount() {
    return steps.drawOption(SOMETIMES) ? 0 : random.drawBetween(1, 1L << random.drawBetween(2, 8));
  }

  /** Messages of the lost incarnation, and the replies to them, arrive after the rollback. */
  private void addRollbackInElection(Nodes node, Nodes voters) {
    Nodes delayed =
        random.drawNodes(
            voters.minus(node), 1 + random.nextInt(Math.max(1, voters.countNamed() / 2)));
    steps.addStep(HALF, new Step.Pause(delayed, steps.drawElectionSpan()));
    boolean duringElection = random.nextBoolean();
    Step election = new Step.Elect(random.nextBoolean() ? ALL : node);
    Step rollback =
        new Step.RollBackDisk(node, duringElection ? random.drawBetween(1, 40) : drawEventCount());
    steps.addStep(duringElection ? rollback : election);
    steps.addStep(duringElection ? election : rollback);
    steps.addStep(HALF, new Step.Elect(node));
    steps.addStep(HALF, new Step.Redeliver(ALL, random.drawBetween(1, 24)));
  }

  /**
   * The node forgets the election that it has just won, restarts several times, and receives the
   * messages that led to that election again.
   */
  private void addRollbackOfNewLeader(Nodes node) {
    Step pause =
        new Step.Wait(
            settings
                .getValue(EnvironmentSettings.DISK_LATENCY)
                .multipliedBy(12)
                .plus(FaultEffect.DEFAULT_DOWNTIME));
    steps.addWrites(3, true);
    steps.addStep(new Step.CatchUp(node));
    steps.addStep(new Step.CopyDisk(node, 0));
    if (steps.drawOption(USUALLY)) {
      steps.addStep(new Step.Transfer(node));
      steps.addStep(
          new Step.Wait(
              settings.getValue(EnvironmentSettings.NETWORK_DELAY).multipliedBy(3).dividedBy(2)));
    }
    steps.addStep(new Step.Elect(node));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Burst(1, node));
    steps.addStep(pause);
    steps.addStep(new Step.RollBackDisk(node, 0));
    for (int restartCount = random.nextInt(4); restartCount > 0; restartCount--) {
      steps.addStep(pause);
      steps.addStep(new Step.Redeliver(node, 12, random.drawBetween(1, 11)));
      steps.addStep(pause);
      steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
    }
    steps.addStep(pause);
    steps.addStep(HALF, new Step.Heal(node));
    steps.addStep(new Step.Redeliver(node, random.drawBetween(1, 12)));
    steps.addStep(new Step.Wait(steps.drawDuration()));
    steps.addStep(new Step.Burst(1, node));
    steps.addStep(new Step.Heal(ALL));
  }

  /** The node takes part in what one side of a partition decides, and returns on the other side. */
  private void addRollbackAcrossPartition(Nodes node, VoterChangeGenerator voterChanges) {
    Nodes voters = voterChanges.getVoters();
    Nodes lagging = random.drawNodes(voters.minus(node), (voters.countNamed() - 1) / 2);
    steps.addStep(new Step.Elect(random.drawNodes(voters, 1)));
    steps.addStep(new Step.Isolate(lagging));
    // A paused leader on the lagging side does not notice that it was deposed.
    steps.addStep(SOMETIMES, new Step.Pause(lagging, steps.drawElectionSpan()));
    steps.addStep(new Step.Elect(voters.minus(lagging)));
    steps.addWrites(6, true);
    if (voterChanges.hasRemainingChange() && steps.drawOption(SOMETIMES)) {
      voterChanges.addVoterChange(node);
    }
    if (steps.drawOption(SOMETIMES)) {
      steps.addCrash(lagging, steps.drawDuration());
    }
    addLossWithoutLeader(new Step.RollBackDisk(node, 0), node, lagging);
  }

  /** The voters change, and the node returns among some of the voters that its copy names. */
  private void addRollbackAmongFormerVoters(Nodes node, VoterChangeGenerator voterChanges) {
    Nodes formerPeers = voterChanges.getVoters().minus(node);
    voterChanges.addResizes(steps.drawOption(USUALLY) ? node : Nodes.NONE);
    Nodes reachable =
        random.nextBoolean() ? formerPeers : formerPeers.minus(voterChanges.getVoters());
    addLossWithoutLeader(new Step.RollBackDisk(node, 0), node, reachable);
  }

  /** After {@code loss}, {@code node} reaches only the {@code lagging} voters, and may restart. */
  private void addLossWithoutLeader(Step loss, Nodes node, Nodes lagging) {
    steps.addStep(
        new Step.Isolate(Nodes.createRange(settings.getNodeCount()).minus(node).minus(lagging)));
    steps.addStep(loss);
    steps.addStep(new Step.Heal(lagging));
    if (steps.drawOption(SOMETIMES)) {
      steps.addStep(new Step.Wait(steps.drawDuration()));
      steps.addStep(new Step.Burst(random.drawBetween(1, 4), ALL));
    }
    steps.addStep(new Step.Wait(steps.drawElectionSpan()));
    if (random.nextBoolean()) {
      steps.addCrash(node, steps.drawDuration());
      steps.addStep(new Step.Wait(steps.drawElectionSpan()));
    }
    steps.addStep(new Step.Heal(ALL));
  }
}
