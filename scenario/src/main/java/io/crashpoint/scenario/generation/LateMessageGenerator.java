package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.generation.Distribution.Chance.HALF;
import static io.crashpoint.scenario.generation.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.step.Nodes.ALL;

import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import java.time.Duration;

/**
 * Generates the step template in which messages of a leader's exchange arrive after they have
 * become obsolete. Which messages are held, what happens meanwhile and what clients request are
 * drawn independently.
 */
final class LateMessageGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final Nodes leader;
  private final Nodes followers;
  private final Step requests;

  LateMessageGenerator(
      Settings settings, RandomStream random, StepList steps, VoterChangeGenerator voterChanges) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    leader = voterChanges.drawVoter();
    followers = voterChanges.getVoters().minus(leader);
    requests = new Step.Burst(random.drawBetween(1, 8), leader, /* reads= */ random.nextBoolean());
  }

  void addLateMessages() {
    if (followers.isEmpty()) {
      return;
    }
    steps.addStep(new Step.Elect(leader));
    steps.addWrites(2, true);
    steps.addStep(USUALLY, new Step.CatchUp(ALL));
    Nodes receiver = random.nextBoolean() ? holdResponses() : holdRequests();
    // An exchange with one follower can fail while the leader stays in office.
    if (!receiver.equals(leader) && steps.drawOption(USUALLY)) {
      addTimeout();
    } else if (random.nextBoolean()) {
      addSuccessor();
    } else {
      addLaterTerm();
    }
    // The leader cannot learn what the late messages cause.
    steps.addStep(new Step.Isolate(receiver.equals(leader) ? drawMinority() : leader));
    steps.addStepIf(!receiver.equals(leader), new Step.Heal(receiver));
    steps.addStep(USUALLY, requests);
    steps.addStep(new Step.DeliverLate(steps.drawOption(USUALLY) ? receiver : ALL));
    addLatencyWait(receiver.equals(leader) ? 1 : 8);
    steps.addStepIf(!receiver.equals(leader), new Step.Write(1));
    steps.addStep(requests);
    addLatencyWait(3);
    steps.addStep(new Step.Heal(ALL));
  }

  /** The requests reach all followers or a minority; returns the receiver of the responses. */
  private Nodes holdResponses() {
    steps.addStep(HALF, new Step.Isolate(drawMinority()));
    steps.addStep(new Step.Block(ALL, leader));
    steps.addStep(requests);
    addLatencyWait(random.drawBetween(1, 4));
    return leader;
  }

  /** One follower misses client requests or an order to campaign; returns that follower. */
  private Nodes holdRequests() {
    Nodes follower = random.drawNodes(followers, 1);
    steps.addStep(new Step.Isolate(follower));
    steps.addStep(steps.drawOption(USUALLY) ? new Step.Transfer(follower) : requests);
    addLatencyWait(1);
    return follower;
  }

  /** The leader abandons the exchange, and serves clients again. */
  private void addTimeout() {
    Duration timeout = settings.getValue(Setting.ELECTION_TIMEOUT);
    steps.addStep(new Step.Wait(timeout.plus(random.drawMicros(timeout))));
    steps.addStep(requests);
    steps.addStep(new Step.Wait(settings.getValue(Setting.NETWORK_DELAY).multipliedBy(3)));
  }

  /** Another leader saves a write, of which the first does not learn. */
  private void addSuccessor() {
    steps.addStep(new Step.Isolate(leader));
    steps.addStep(new Step.Elect(followers));
    steps.addStep(new Step.Write(1));
  }

  /** The leader loses its unsaved entries to a successor or a crash, and leads a later term. */
  private void addLaterTerm() {
    if (steps.drawOption(USUALLY)) {
      steps.addStep(new Step.Elect(followers));
      steps.addStep(new Step.Heal(ALL));
      steps.addStep(new Step.Write(1));
      steps.addStep(new Step.CatchUp(leader));
    } else {
      steps.addCrash(leader, FaultEffect.DEFAULT_DOWNTIME);
      steps.addStep(new Step.Heal(ALL));
    }
    steps.addStep(new Step.Elect(leader));
    steps.addStep(USUALLY, new Step.Write(1));
  }

  /** Returns the largest minority that includes the leader. */
  private Nodes drawMinority() {
    return leader.plus(random.drawNodes(followers, Math.max(0, followers.countNamed() / 2 - 1)));
  }

  /** Waits for {@code count} messages and as many syncs. */
  private void addLatencyWait(long count) {
    Duration latency =
        settings.getValue(Setting.NETWORK_DELAY).plus(settings.getValue(Setting.DISK_LATENCY));
    steps.addStep(new Step.Wait(latency.multipliedBy(count)));
  }
}
