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
import java.time.Duration;

/** Generates the step templates that replace the leader. */
final class LeaderChangeGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final boolean fullSize;

  LeaderChangeGenerator(
      Settings settings, RandomStream random, StepList steps, VoterChangeGenerator voterChanges) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
    fullSize = settings.getValue(Setting.FULL_SIZE);
  }

  /**
   * The leader hands over, crashes, or is cut off with entries that reach at most a minority;
   * sometimes several times in a row.
   */
  void addLeaderChange() {
    switch (random.nextInt(12)) {
      case 0 -> steps.addStep(new Step.Transfer(voterChanges.drawVoter()));
      case 1 -> steps.addStep(new Step.Elect(voterChanges.drawVoter()));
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
      case 4 -> addLateResponses();
      case 5 -> addLateHandover();
      case 6 -> addSecondLeadership();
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
    Nodes node = voterChanges.drawVoter();
    steps.addStep(new Step.Elect(node));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Burst(random.drawBetween(1, 6), node));
    steps.addStep(new Step.Wait(settings.getValue(Setting.DISK_LATENCY).multipliedBy(5)));
    steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.Elect(node));
    addDeposedLeader();
  }

  /**
   * A leader's requests are answered, but the responses arrive only after its successor has saved a
   * write, and between further requests of clients.
   */
  private void addLateResponses() {
    Nodes node = voterChanges.drawVoter();
    Step requests = new Step.Burst(random.drawBetween(1, 3), node, random.drawPercent(70));
    steps.addStep(new Step.Elect(node));
    steps.addWrites(2, true);
    steps.addStep(new Step.Block(ALL, node));
    steps.addStep(requests);
    steps.addStep(new Step.Wait(settings.getValue(Setting.NETWORK_DELAY).multipliedBy(2)));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Elect(ALL));
    steps.addStep(new Step.Write(1));
    steps.addStep(requests);
    steps.addStep(new Step.DeliverLate(node));
    steps.addStep(new Step.Wait(settings.getValue(Setting.NETWORK_DELAY)));
    steps.addStep(requests);
    steps.addStep(new Step.Heal(ALL));
  }

  /**
   * The leader's order to campaign arrives after it has abandoned the transfer and served clients
   * again. Its successor then saves a write long before any timeout of the leader.
   */
  private void addLateHandover() {
    Nodes node = voterChanges.drawVoter();
    Nodes successor = random.drawNodes(voterChanges.getVoters().minus(node), 1);
    if (successor.isEmpty()) {
      return;
    }
    Duration timeout = settings.getValue(Setting.ELECTION_TIMEOUT);
    Step requests = new Step.Burst(random.drawBetween(1, 3), node, random.drawPercent(70));
    steps.addStep(new Step.Elect(node));
    steps.addWrites(2, true);
    steps.addStep(new Step.CatchUp(ALL));
    steps.addStep(new Step.Isolate(successor));
    steps.addStep(new Step.Transfer(successor));
    steps.addStep(new Step.Wait(timeout.plus(random.drawMicros(timeout))));
    steps.addStep(requests);
    steps.addStep(new Step.Wait(settings.getValue(Setting.NETWORK_DELAY).multipliedBy(3)));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Heal(successor));
    steps.addStep(new Step.DeliverLate(successor));
    steps.addStep(createLatencyWait(8));
    steps.addStep(new Step.Write(1));
    steps.addStep(requests);
    steps.addStep(new Step.Heal(ALL));
  }

  /**
   * The responses of a minority arrive only after their leader has lost the entries that they
   * acknowledge, and leads a later term.
   */
  private void addSecondLeadership() {
    Nodes voters = voterChanges.getVoters();
    Nodes node = voterChanges.drawVoter();
    int followerCount = Math.max(0, (voters.countNamed() - 3) / 2);
    Step writes = new Step.Burst(random.drawBetween(1, 12), node);
    Step roundTrip = createLatencyWait(4);
    steps.addStep(new Step.Elect(node));
    steps.addStep(new Step.Write(1));
    steps.addStep(new Step.Isolate(node.plus(random.drawNodes(voters.minus(node), followerCount))));
    steps.addStep(new Step.Block(ALL, node));
    steps.addStep(writes);
    steps.addStep(roundTrip);
    steps.addStep(new Step.Elect(ALL));
    steps.addStep(new Step.Heal(ALL));
    steps.addStep(new Step.Write(1));
    steps.addStep(new Step.CatchUp(node));
    steps.addStep(new Step.Elect(node));
    steps.addStep(new Step.Write(1));
    steps.addStep(new Step.Isolate(node.plus(random.drawNodes(voters.minus(node), followerCount))));
    steps.addStep(writes);
    steps.addStep(new Step.DeliverLate(random.drawPercent(70) ? node : ALL));
    steps.addStep(roundTrip);
    steps.addStep(new Step.Heal(ALL));
  }

  /** Returns a wait for {@code count} messages and as many syncs. */
  private Step createLatencyWait(int count) {
    Duration latency =
        settings.getValue(Setting.NETWORK_DELAY).plus(settings.getValue(Setting.DISK_LATENCY));
    return new Step.Wait(latency.multipliedBy(count));
  }

  private void addDeposedLeader() {
    Nodes follower =
        voterChanges.getVoters().countNamed() >= 5 && random.nextBoolean()
            ? voterChanges.drawVoter()
            : Nodes.NONE;
    if (!fullSize && steps.drawOption(30)) {
      steps.addStep(
          new Step.Snapshot(
              random.drawNodes(
                  voterChanges.getVoters(),
                  1 + random.nextInt(voterChanges.getVoters().countNamed()))));
      steps.addWrites(4, true);
    }
    // Storage work of the old term is still in flight when the new leader's entries arrive.
    steps.addStepSometimes(
        35,
        new Step.StallDisk(LEADER.plus(follower), steps.drawElectionSpan(), steps.drawExecutor()));
    steps.addStep(new Step.Isolate(LEADER.plus(follower)));
    steps.addStep(new Step.Burst(random.drawBetween(1, random.nextBoolean() ? 4 : 30), LEADER));
    if (settings.getLong(Setting.VOTER_CHANGES) > 0 && steps.drawOption(40)) {
      steps.addStep(
          new Step.ChangeVoters(
              voterChanges.drawNewVoters(Nodes.NONE), ChangeStage.FIRST_APPENDED));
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
        20,
        new Step.StallDisk(voterChanges.drawVoter(), steps.drawDuration(), steps.drawExecutor()));
    steps.addStep(new Step.Heal(ALL));
  }
}
