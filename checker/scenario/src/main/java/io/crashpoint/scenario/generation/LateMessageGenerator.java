package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.setting.Nodes.ALL;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import java.time.Duration;

/**
 * Generates the step template in which messages of a leader's exchange arrive after they have
 * become obsolete. It draws which messages are held, what makes them obsolete, and what clients
 * request.
 */
final class LateMessageGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final Nodes leader;
  private final Nodes followers;
  private final boolean reelected;
  private final Step requests;

  LateMessageGenerator(
      Settings settings, RandomStream random, StepList steps, VoterChangeGenerator voterChanges) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    leader = voterChanges.drawVoter();
    followers = voterChanges.getVoters().minus(leader);
    reelected = SOMETIMES.drawOutcome(random);
    // A read ends with its leader's term, and only entries last into a later one.
    boolean reads = !reelected && steps.drawOption(USUALLY);
    requests = new Step.Burst(random.drawBetween(1, reads ? 3 : 12), leader, reads);
  }

  void addLateMessages() {
    if (followers.isEmpty()) {
      return;
    }
    // The network holds few dropped messages, so those of earlier templates leave first.
    steps.addStep(new Step.DeliverLate(ALL));
    steps.addStep(new Step.Elect(leader));
    steps.addWrites(2, true);
    steps.addStep(new Step.CatchUp(ALL));
    Nodes receiver =
        steps.drawOption(reelected ? USUALLY : HALF) ? holdResponses() : holdRequests();
    if (reelected) {
      addLaterTerm();
    } else if (receiver.equals(leader)) {
      addSuccessor();
    } else {
      addTimeout();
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
    steps.addStepIf(reelected || steps.drawOption(RARELY), new Step.Isolate(drawMinority()));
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
    Duration timeout = settings.getValue(EnvironmentSettings.ELECTION_TIMEOUT);
    steps.addStep(new Step.Wait(timeout.plus(random.drawMicros(timeout))));
    steps.addStep(requests);
    steps.addStep(
        new Step.Wait(settings.getValue(EnvironmentSettings.NETWORK_DELAY).multipliedBy(3)));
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

    steps.addStep(new Step.Wait(steps.getLatency().multipliedBy(count)));
  }
}
