package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.setting.Nodes.ALL;
import static io.crashpoint.scenario.setting.Nodes.LEADER;

import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;

/** Generates steps that are drawn independently of each other. */
final class RandomStepGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;

  RandomStepGenerator(
      Settings settings, RandomStream random, StepList steps, VoterChangeGenerator voterChanges) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
  }

  void addRandomSteps() {
    for (int index = 0; index < settings.getInt(FaultSettings.RANDOM_STEPS); index++) {
      Nodes node = steps.drawOption(SOMETIMES) ? LEADER : voterChanges.drawVoter();
      switch (random.nextInt(16)) {
        case 0, 1 -> steps.addStep(new Step.Isolate(node));
        case 2, 3, 4 -> steps.addStep(new Step.Heal(steps.drawOption(HALF) ? ALL : node));
        case 5, 6 -> steps.addWrites(8, random.nextBoolean());
        case 7 -> steps.addStep(new Step.Burst(random.drawBetween(1, 10), LEADER));
        case 8, 9 -> steps.addStep(new Step.Snapshot(node, random.nextInt(2) == 1));
        case 10 -> steps.addStep(new Step.Elect(random.nextBoolean() ? ALL : node));
        case 11 -> steps.addCrash(node, steps.drawDuration());
        case 12 ->
            steps.addStep(
                new Step.StallDisk(
                    node,
                    random.nextBoolean() ? steps.drawElectionSpan() : steps.drawDuration(),
                    steps.drawExecutor()));
        case 13 -> steps.addStep(new Step.Wait(steps.drawDuration()));
        case 14 -> steps.addStep(new Step.Redeliver(node, random.nextInt(16)));
        default -> {
          if (settings.getLong(FaultSettings.VOTER_CHANGES) > 0) {
            voterChanges.addUnfinishedChange(Nodes.NONE);
          }
        }
      }
    }
    steps.addStep(new Step.Heal(ALL));
  }
}
