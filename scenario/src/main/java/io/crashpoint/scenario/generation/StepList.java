package io.crashpoint.scenario.generation;

import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Parameter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.ValueType;
import java.util.ArrayList;
import java.util.List;

/** A growing list of steps with the random draws that both generators share. */
final class StepList {
  static final long LEADER = ValueType.Nodes.LEADER;
  static final long ALL = ValueType.Nodes.ALL;

  /** Longer than any scenario: the node stays down until a step restarts it. */
  static final long UNTIL_RESTART = 3_600 * ValueType.SECOND;

  private final List<Step> steps = new ArrayList<>();
  private final Settings settings;
  private final RandomStream random;
  private final boolean rareOptionsBoosted;

  StepList(Settings settings, RandomStream random) {
    this.settings = settings;
    this.random = random;
    rareOptionsBoosted = settings.getLong(Setting.FULL_SIZE) == 0 && random.nextBoolean();
  }

  /**
   * Returns true with a probability of {@code percent}. In half of the small runs a positive {@code
   * percent} is raised to at least 50, because three rare options would seldom coincide.
   */
  boolean drawOption(int percent) {
    return random.drawPercent(rareOptionsBoosted && percent > 0 ? Math.max(50, percent) : percent);
  }

  List<Step> getSteps() {
    return steps;
  }

  void addStep(Action action, long... arguments) {
    steps.add(Step.create(action, arguments));
  }

  void addStepSometimes(int percent, Action action, long... arguments) {
    if (drawOption(percent)) {
      addStep(action, arguments);
    }
  }

  /** Adds from 1 through {@code maximumCount} operations. */
  void addWrites(long maximumCount, boolean wait) {
    addStep(Action.WRITE, random.drawBetween(1, Math.max(1, maximumCount)), wait ? 1 : 0);
  }

  void addCrash(long nodes, long downtimeMicros) {
    steps.add(Step.createCrash(nodes, drawCrash(downtimeMicros, 0)));
  }

  /**
   * Adds a fault at a call drawn uniformly from the next {@code callCount} calls of {@code nodes}
   * in {@code phase}.
   */
  void addArmedFault(long nodes, FaultEffect effect, long callCount, long phase) {
    steps.add(
        Step.createCrash(nodes, effect)
            .withArgument(Parameter.AT_CALL, random.drawBetween(1, callCount))
            .withArgument(Parameter.PHASE, phase));
  }

  FaultEffect drawCrash(long downtimeMicros, long peers) {
    if (random.drawPercent(settings.getLong(Setting.PROCESS_KILL_PERCENT))) {
      return new FaultEffect(FaultKind.PROCESS_KILL, Loss.ALL, downtimeMicros, peers);
    }
    return new FaultEffect(
        FaultKind.POWER_LOSS,
        random.drawPercent(40) ? Loss.ALL : Loss.createRandom(random.nextInt(100)),
        downtimeMicros,
        peers);
  }

  /** Returns a duration that outlasts an election and the new leader's first messages. */
  long drawElectionSpan() {
    long electionMillis = settings.getLong(Setting.ELECTION_TIMEOUT) / ValueType.MILLISECOND;
    return random.drawBetween(2 * electionMillis, 5 * electionMillis) * ValueType.MILLISECOND;
  }

  /** Returns a duration on the scale of a message, a heartbeat or an election. */
  long drawDuration() {
    long electionMillis = settings.getLong(Setting.ELECTION_TIMEOUT) / ValueType.MILLISECOND;
    long maximumMillis =
        random.drawElement(List.of(electionMillis / 20, electionMillis / 2, electionMillis * 3));
    return random.drawBetween(1, Math.max(1, maximumMillis)) * ValueType.MILLISECOND;
  }
}
