package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;

/**
 * Generates the steps in which a minority fails and the majority must progress, so that no spare
 * copy or vote hides a stall.
 */
final class MajorityGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final ResolvedProfile profile;

  MajorityGenerator(
      Settings settings,
      RandomStream random,
      StepList steps,
      VoterChangeGenerator voterChanges,
      ResolvedProfile profile) {
    this.profile = profile;
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
  }

  void addMinorityFailure() {
    Nodes voters = voterChanges.getVoters();
    Nodes minority = random.drawNodes(voters, (voters.countNamed() - 1) / 2);
    if (minority.isEmpty()) {
      return;
    }
    if (steps.drawOption(USUALLY)) {
      steps.addStep(new Step.Heal(Nodes.ALL));
      steps.addStep(new Step.Elect(minority));
      steps.addWrites(3, true);
    }
    if (!voterChanges.getSpares().isEmpty()
        && steps.drawOption(RARELY, FaultSettings.LEARNER_CHANGES)) {
      addFailureWithLearners(minority, voters.minus(minority));
      return;
    }
    addUnfinishedWork(random.drawNodes(voters.minus(minority), 1));
    addFailure(minority, voters.minus(minority));
    // A removed voter may be switched off.
    Nodes others =
        Nodes.createRange(settings.getNodeCount()).minus(voters).minus(voterChanges.getVoters());
    steps.addStepIf(!others.isEmpty() && steps.drawOption(HALF), new Step.Isolate(others));
    boolean failedRequest = steps.drawOption(SOMETIMES);
    if (failedRequest) {
      addRequestForFailedNode(minority, others);
    }
    steps.addStep(new Step.SettleMajority(minority.plus(others)));
    if (failedRequest && profile.isPermitted(FaultSettings.STEADY_STATE_PERCENT)) {
      steps.addStep(HALF, new Step.CheckSteadyState());
    }
  }

  /** Learners stay in contact with the minority, which must not take them for a quorum. */
  private void addFailureWithLearners(Nodes minority, Nodes majority) {
    Nodes learners = random.drawNodes(voterChanges.getSpares(), 1 + random.nextInt(2));
    steps.addStep(new Step.ChangeLearners(learners, false));
    steps.addStep(new Step.CatchUp(learners));
    steps.addStep(new Step.Block(majority, minority));
    steps.addStep(SOMETIMES, new Step.Block(minority, majority));
    steps.addStep(new Step.SettleMajority(minority.plus(learners)));
  }

  /** The minority fails in whatever state the earlier steps have left. */
  void addImmediateFailure() {
    Nodes voters = voterChanges.getVoters();
    Nodes minority = random.drawNodes(voters, (voters.countNamed() - 1) / 2);
    if (!minority.isEmpty()) {
      addFailure(minority, voters.minus(minority));
      steps.addStep(new Step.SettleMajority(minority));
    }
  }

  /** An operator who does not know of the failure names a failed voter or spare. */
  private void addRequestForFailedNode(Nodes minority, Nodes spares) {
    steps.addWrites(2, true);
    if (profile.isPermitted(FaultSettings.VOTER_CHANGES)
        && !spares.isEmpty()
        && steps.drawOption(USUALLY)) {
      steps.addStep(new Step.Isolate(spares));
      steps.addStep(
          new Step.ChangeVoters(
              voterChanges.getVoters().plus(random.drawNodes(spares, 1)), ChangeStage.REQUESTED));
    } else {
      steps.addStep(new Step.Transfer(minority));
    }
  }

  /** Leaves {@code node}, which the majority needs, with another log, term or configuration. */
  private void addUnfinishedWork(Nodes node) {
    switch (random.nextInt(6)) {
      case 0 -> steps.addLag(node);
      case 1 -> {
        steps.addStep(new Step.Isolate(node));
        steps.addWrites(4, true);
        steps.addStep(new Step.Wait(steps.drawElectionSpan()));
      }
      case 2 -> steps.addStep(new Step.Transfer(node));
      case 3 -> steps.addStep(new Step.Isolate(node));
      default -> steps.addStep(new Step.Burst(random.drawBetween(1, 8), Nodes.LEADER));
    }
    if (settings.getLong(FaultSettings.VOTER_CHANGES) > 0 && steps.drawOption(SOMETIMES)) {
      voterChanges.addUnfinishedChange(node);
    }
    steps.addStep(
        new Step.Wait(
            random.drawMicros(
                settings.getValue(EnvironmentSettings.NETWORK_DELAY).multipliedBy(4))));
  }

  private void addFailure(Nodes minority, Nodes majority) {
    switch (random.nextInt(5)) {
      case 0 -> steps.addStep(new Step.Block(minority, Nodes.ALL));
      case 1 -> steps.addStep(new Step.Block(Nodes.ALL, minority));
      case 2 -> {
        Nodes unreachable = majority.minus(random.drawNodes(majority, 1));
        steps.addStep(new Step.Block(minority, unreachable));
        steps.addStep(new Step.Block(unreachable, minority));
      }
      default -> steps.addStep(new Step.Isolate(minority));
    }
  }
}
