package io.crashpoint.scenario.generation;

import io.crashpoint.scenario.seed.Branch;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.Digests;
import java.time.Duration;
import java.util.List;

/**
 * Generates the steps of a {@link Branch.Kind#INSERTION}. They start work or shift timing without
 * waiting for a result, so that the steps after them meet a slightly different state.
 */
final class InsertionGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final Nodes node;

  InsertionGenerator(Settings settings, long seed, Branch branch) {
    this.settings = settings;
    random =
        new RandomStream(Digests.combine(seed, branch.stepCount()), "insertion", branch.variant());
    steps = new StepList(settings, random);
    node = Nodes.createSingleton(branch.node());
  }

  List<Step> generateSteps() {
    steps.addStep(new Step.Wait(random.drawMicros(settings.getValue(Setting.DISK_LATENCY))));
    for (int count = random.nextInt(4); count > 0; count--) {
      addOperation(random.drawElement(List.of(node, node, node, Nodes.LEADER, Nodes.ALL)));
    }
    return steps.getSteps();
  }

  private void addOperation(Nodes nodes) {
    Duration duration = random.nextBoolean() ? steps.drawDuration() : steps.drawElectionSpan();
    switch (random.nextInt(8)) {
      case 0 -> steps.addStep(new Step.Wait(steps.drawDuration()));
      case 1 -> steps.addWrites(12, false);
      case 2 -> steps.addStep(new Step.Snapshot(nodes, false));
      case 3 -> steps.addStep(new Step.Elect(nodes));
      case 4 -> steps.addStep(new Step.StallDisk(nodes, duration, steps.drawExecutor()));
      case 5 -> steps.addStep(new Step.Pause(nodes, duration));
      case 6 -> steps.addStep(new Step.Redeliver(nodes, random.drawBetween(1, 24)));
      default -> {
        if (settings.getLong(Setting.CRASHES) > 0) {
          steps.addCrash(nodes, steps.drawDuration());
        }
      }
    }
  }
}
