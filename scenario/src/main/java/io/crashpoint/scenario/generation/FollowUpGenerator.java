package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.generation.StepList.ALL;
import static io.crashpoint.scenario.generation.StepList.LEADER;

import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates the steps that follow a guided fault. A first recovery often looks right, so they make
 * the recovered node use what it recovered: it appends, votes, snapshots, installs, leads a lagging
 * peer and restarts.
 */
final class FollowUpGenerator {
  private final RandomStream random;
  private final StepList steps;
  private final long node;
  private final long peers;
  private final boolean fullSize;

  FollowUpGenerator(Settings settings, long seed, Branch branch) {
    random =
        new RandomStream(Digests.combine(seed, branch.stepCount()), "follow-up", branch.variant());
    steps = new StepList(settings, random);
    node = NodeSet.createSingleton(branch.node());
    peers = settings.getInitialVoters() & ~node;
    fullSize = settings.getLong(Setting.FULL_SIZE) != 0;
  }

  List<Step> generateSteps() {
    // What the node recovered, its unsaved suffix too, matters before any leader has repaired it.
    switch (random.nextInt(8)) {
      case 0 -> steps.addStep(Action.ELECT, node);
      case 1 -> steps.addStep(Action.ELECT, ALL);
      case 2, 3 -> addTruncation();
      default -> {}
    }
    // Other isolated nodes stay behind, so that the recovered node can serve them later.
    steps.addStep(Action.HEAL, node);
    steps.addStepSometimes(75, Action.CATCH_UP, node);
    steps.addStepSometimes(75, Action.WRITE, random.drawBetween(1, 6));
    List<Runnable> episodes =
        new ArrayList<>(
            List.of(
                this::addRestart,
                this::addSnapshot,
                this::addLeadership,
                this::addLeadership,
                this::addInstall,
                this::addTruncation,
                this::addLongLog));
    for (int count = fullSize ? 1 : 1 + random.nextInt(3); count > 0; count--) {
      episodes.remove(random.nextInt(episodes.size())).run();
    }
    addRestart();
    return steps.getSteps();
  }

  private void addRestart() {
    steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME_MICROS);
    steps.addWrites(4, true);
    steps.addStep(Action.CATCH_UP, node);
  }

  /** The node appends entries that never commit, and a new leader replaces them. */
  private void addTruncation() {
    steps.addStep(Action.HEAL, node);
    steps.addStep(Action.ELECT, node);
    steps.addStep(Action.ISOLATE, node);
    steps.addStep(Action.BURST, random.drawBetween(1, 12), node);
    steps.addStep(Action.ELECT, ALL);
    steps.addWrites(4, true);
    steps.addStep(Action.HEAL, ALL);
    steps.addStep(Action.CATCH_UP, node);
  }

  /**
   * The node appends past whatever the crash left at the end of its log, and restarts before a
   * snapshot removes it.
   */
  private void addLongLog() {
    steps.addWrites(24, true);
    addRestart();
  }

  private void addSnapshot() {
    steps.addStep(Action.SNAPSHOT, node);
    steps.addWrites(6, true);
  }

  private void addLeadership() {
    steps.addStep(Action.ELECT, node);
    if (peers != 0 && random.nextBoolean()) {
      steps.addStep(Action.ISOLATE, random.drawNodes(peers, 1));
      steps.addWrites(16, true);
      steps.addStepSometimes(50, Action.SNAPSHOT, node);
    }
    steps.addStep(Action.HEAL, ALL);
    steps.addWrites(4, true);
    steps.addStep(Action.CATCH_UP, ALL);
  }

  private void addInstall() {
    steps.addStep(Action.HEAL, ALL);
    steps.addStep(Action.ISOLATE, node);
    steps.addStep(Action.WRITE, random.drawBetween(4, 20));
    steps.addStep(Action.SNAPSHOT, LEADER);
    steps.addStep(Action.HEAL, node);
    steps.addStep(Action.CATCH_UP, node);
  }
}
