package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.distribution.Distribution;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Generates the step templates that exhaust a resource, or repeat a fault cycle to find leaks. */
final class ResourceGenerator {
  private static final int MIN_REPETITION_COUNT = 2;
  private static final int MAX_REPETITION_COUNT = 256;

  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final LifecycleGenerator lifecycle;

  ResourceGenerator(
      Settings settings,
      RandomStream random,
      StepList steps,
      VoterChangeGenerator voterChanges,
      LifecycleGenerator lifecycle) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    this.voterChanges = voterChanges;
    this.lifecycle = lifecycle;
  }

  List<Runnable> listTemplates() {
    List<Runnable> templates =
        new ArrayList<>(
            Collections.nCopies(settings.getInt(FaultSettings.RESOURCE_LIMITS), this::addLimit));
    if (random.drawPercent(settings.getLong(FaultSettings.CYCLE_PERCENT))) {
      if (settings.getDiskModel() == DiskModel.CORRUPT) {
        templates.add(this::addCycleAfterDamage);
      }
      for (int index = 0; index < Distribution.CYCLE_COUNT; index++) {
        templates.add(steps.drawOption(SOMETIMES) ? this::addPersistentFault : this::addCycle);
      }
    }
    return templates;
  }

  /** The limit is reached by an append, a snapshot, an install or a recovery. */
  private void addLimit() {
    Nodes node = voterChanges.drawVoter();
    Nodes limited = steps.drawOption(RARELY) ? Nodes.ALL : node;
    int work = random.nextInt(4);
    if (work == 0) {
      steps.addLag(node);
    } else if (work == 2 && random.nextBoolean()) {
      // Usage peaks when a snapshot is complete and its predecessor still exists.
      steps.addStep(new Step.Snapshot(node));
      steps.addWrites(4, true);
      steps.addStep(new Step.CatchUp(node));
      steps.addStep(new Step.Snapshot(node));
    }
    Duration duration = steps.addResourceLimit(limited);
    switch (work) {
      case 0 -> steps.addStep(new Step.Heal(node));
      case 1 -> steps.addStep(new Step.Snapshot(node, false));
      case 2 -> lifecycle.addRestart(node);
      default -> steps.addStep(HALF, new Step.Elect(node));
    }
    steps.addWrites(12, false);
    steps.addStep(new Step.Wait(duration));
  }

  /** One kind of work, interrupted in the same way in each repetition. */
  private void addCycle() {
    Nodes node = voterChanges.drawVoter();
    steps.addStep(new Step.Heal(Nodes.ALL));
    steps.addStep(new Step.StartCycle());
    switch (random.nextInt(7)) {
      case 0, 1 -> {
        steps.addLag(node);
        addInterruption(node, settings.getSnapshotChunkCount() + 4, PhaseFilter.INSTALL);
        steps.addStep(new Step.Heal(node));
        steps.addStep(new Step.CatchUp(node));
      }
      case 2 -> addAbandonedTransfer(node);
      case 3 -> {
        steps.addWrites(4, true);
        addInterruption(node, 8, PhaseFilter.ANY);
        steps.addStep(new Step.Snapshot(node));
      }
      case 4 -> {
        steps.addStep(new Step.Elect(node));
        steps.addStep(new Step.Isolate(node));
        steps.addStep(new Step.Burst(random.drawBetween(1, 8), node));
        steps.addStep(new Step.Elect(voterChanges.getVoters().minus(node)));
      }
      case 5 -> {
        addInterruption(node, 12, random.nextBoolean() ? PhaseFilter.RECOVERY : PhaseFilter.ANY);
        steps.addWrites(4, true);
      }
      default -> lifecycle.addRestart(steps.drawOption(SOMETIMES) ? Nodes.ALL : node);
    }
    addRepetitions(/* heal= */ true);
  }

  /** Writes continue while a node stays away, which it began to do at any stage of catching up. */
  private void addPersistentFault() {
    Nodes node = voterChanges.drawVoter();
    steps.addStep(new Step.Heal(Nodes.ALL));
    if (steps.drawOption(USUALLY)) {
      addStalledTransfer(node);
    }
    steps.addStep(new Step.Isolate(node));
    steps.addStep(new Step.StartCycle());
    steps.addStep(new Step.Write(random.drawBetween(8, 24)));
    addRepetitions(/* heal= */ false);
    steps.addStep(new Step.Heal(Nodes.ALL));
  }

  /** Files are damaged while their nodes run, and the first to read them may be a cleanup. */
  private void addCycleAfterDamage() {
    steps.addStep(new Step.Heal(Nodes.ALL));
    steps.addStep(HALF, new Step.Snapshot(Nodes.ALL));
    steps.addWrites(24, true);
    steps.addStep(new Step.DamageDisk(random.nextBoolean() ? Nodes.ALL : voterChanges.drawVoter()));
    steps.addStep(new Step.StartCycle());
    steps.addStep(new Step.Write(random.drawBetween(8, 24)));
    steps.addStep(
        new Step.RepeatCycle(MIN_REPETITION_COUNT, /* heal= */ false, /* compact= */ true));
  }

  /** A requested snapshot would hide an automatic one that never comes. */
  private void addRepetitions(boolean heal) {
    long count = MIN_REPETITION_COUNT;
    while (count < MAX_REPETITION_COUNT && SOMETIMES.drawOutcome(random)) {
      count *= 2;
    }
    boolean automatic = settings.getLong(ClusterSettings.SNAPSHOT_INTERVAL) > 0;
    steps.addStep(
        new Step.RepeatCycle(count, heal, steps.drawOption(automatic ? SOMETIMES : USUALLY)));
  }

  /** The transfer stalls on the node's disk, and the link or the leader changes meanwhile. */
  private void addAbandonedTransfer(Nodes node) {
    addStalledTransfer(node);
    steps.addStep(SOMETIMES, new Step.Elect(voterChanges.getVoters().minus(node)));
    steps.addLag(node);
  }

  private void addStalledTransfer(Nodes node) {
    steps.addLag(node);
    Duration stall =
        settings
            .getValue(EnvironmentSettings.HEARTBEAT_INTERVAL)
            .multipliedBy(random.drawBetween(2, 4));
    steps.addStep(
        new Step.StallDisk(
            node, stall.multipliedBy(2), steps.drawOption(USUALLY) ? 0 : steps.drawExecutor()));
    steps.addStep(new Step.Heal(node));
    steps.addStep(new Step.Wait(stall));
  }

  private void addInterruption(Nodes node, long callCount, PhaseFilter phase) {
    if (settings.getLong(FaultSettings.IO_ERRORS) > 0 && steps.drawOption(SOMETIMES)) {
      steps.addArmedFault(
          node, FaultEffect.drawIoError(FaultKind.ENOSPC, random), callCount, phase);
    } else if (settings.getLong(FaultSettings.CRASHES) > 0) {
      // A power loss mostly takes the unsynced files that would be left over.
      boolean kill =
          settings.getLong(FaultSettings.PROCESS_KILL_PERCENT) > 0 && steps.drawOption(USUALLY);
      FaultEffect effect =
          kill
              ? FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL)
              : steps.drawCrash(steps.drawDuration(), Nodes.NONE);
      steps.addArmedFault(node, effect, callCount, phase);
    }
    if (phase == PhaseFilter.RECOVERY) {
      lifecycle.addRestart(node);
    }
  }
}
