package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.setting.Nodes.ALL;
import static io.crashpoint.scenario.setting.Nodes.LEADER;

import io.crashpoint.scenario.seed.Branch;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.Digests;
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
  private final Nodes node;
  private final Nodes peers;
  private final boolean fullSize;
  private final boolean steadyStatePermitted;

  FollowUpGenerator(Settings settings, long seed, Branch branch, ResolvedProfile profile) {
    steadyStatePermitted = profile.isPermitted(FaultSettings.STEADY_STATE_PERCENT);
    random =
        new RandomStream(Digests.combine(seed, branch.stepCount()), "follow-up", branch.variant());
    steps = new StepList(settings, random, profile);
    node = Nodes.createSingleton(branch.node());
    peers = Nodes.createRange(settings.getInt(ClusterSettings.VOTERS)).minus(node);
    fullSize = settings.getValue(ClusterSettings.FULL_SIZE);
  }

  List<Step> generateSteps() {
    // What the node recovered, its unsaved suffix too, matters before any leader has repaired it.
    switch (random.nextInt(8)) {
      case 0 -> steps.addStep(new Step.Elect(node));
      case 1 -> steps.addStep(new Step.Elect(ALL));
      case 2, 3 -> addTruncation();
      default -> {}
    }
    // Other isolated nodes stay behind, so that the recovered node can serve them later.
    steps.addStep(new Step.Heal(node));
    steps.addStep(USUALLY, new Step.CatchUp(node));
    steps.addStep(USUALLY, new Step.Write(random.drawBetween(1, 6)));
    if (steadyStatePermitted && steps.drawOption(RARELY)) {
      // A restart would hide a flag or a queue that the fault left blocked.
      steps.addStep(new Step.CheckSteadyState());
    }
    List<Runnable> templates =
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
      templates.remove(random.nextInt(templates.size())).run();
    }
    addRestart();
    return steps.getSteps();
  }

  private void addRestart() {
    steps.addCrash(node, FaultEffect.DEFAULT_DOWNTIME);
    steps.addWrites(4, true);
    steps.addStep(new Step.CatchUp(node));
  }

  /** The node appends entries that never commit, and a new leader replaces them. */
  private void addTruncation() {
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.Elect(node));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Burst(random.drawBetween(1, 12), node));
    steps.addStep(new Step.Elect(ALL));
    steps.addWrites(4, true);
    steps.addStep(new Step.Heal(ALL));
    steps.addStep(new Step.CatchUp(node));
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
    steps.addStep(new Step.Snapshot(node));
    steps.addWrites(6, true);
  }

  private void addLeadership() {
    steps.addStep(new Step.Elect(node));
    if (!peers.isEmpty() && random.nextBoolean()) {
      steps.addStep(new Step.Isolate(random.drawNodes(peers, 1)));
      steps.addWrites(16, true);
      steps.addStep(HALF, new Step.Snapshot(node));
    }
    steps.addStep(new Step.Heal(ALL));
    steps.addWrites(4, true);
    steps.addStep(new Step.CatchUp(ALL));
  }

  private void addInstall() {
    steps.addStep(new Step.Heal(ALL));
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.Write(random.drawBetween(4, 20)));
    steps.addStep(new Step.Snapshot(LEADER));
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.CatchUp(node));
  }
}
