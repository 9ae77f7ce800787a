package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.distribution.Distribution.Chance.HALF;
import static io.crashpoint.scenario.distribution.Distribution.Chance.RARELY;
import static io.crashpoint.scenario.distribution.Distribution.Chance.SOMETIMES;
import static io.crashpoint.scenario.distribution.Distribution.Chance.USUALLY;
import static io.crashpoint.scenario.setting.Nodes.ALL;
import static io.crashpoint.scenario.setting.Nodes.LEADER;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import io.crashpoint.target.optional.BackupTools;
import io.crashpoint.target.optional.BackupTools.Feature;
import io.crashpoint.trace.NodeSet;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Generates the step template that saves a backup, and creates a new cluster from it. */
final class RestoreGenerator {
  /** A tool's fault is at one of its first 2^n storage calls, with n up to these. */
  private static final int BACKUP_CALL_BITS = 3;

  private static final int RESTORE_CALL_BITS = 6;

  /** Exceeds the buffers and batches that tools commonly have. */
  private static final long LARGE_COMMAND_BYTES = 1_100_000;

  private static final long SMALL_COMMAND_BYTES = 64;

  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final VoterChangeGenerator voterChanges;
  private final Target target;
  private final Set<Feature> features;
  private boolean restored;

  RestoreGenerator(
      Settings settings,
      RandomStream random,
      StepList steps,
      VoterChangeGenerator voterChanges,
      Target target) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    this.target = target;
    this.voterChanges = voterChanges;
    BackupTools tools = target.getBackupTools();
    features = tools == null ? Set.of() : tools.getFeatures();
  }

  /** A second restore uses the same backup, or one of a cluster that was restored itself. */
  void addRestore() {
    long commandBytes = Math.min(LARGE_COMMAND_BYTES, target.getSizeLimits().maxCommandBytes());
    boolean large =
        commandBytes > SMALL_COMMAND_BYTES
            && settings.getLong(EnvironmentSettings.BANDWIDTH) == 0
            && target.getCommandSettings(commandBytes).isEmpty()
            && steps.drawOption(RARELY, TrafficSettings.LARGE_SIZE_PERCENT);
    addBackups(large ? commandBytes : 0);
    addNewCluster();
    // Commands of an exact size share a key, so this one makes later snapshots small again.
    steps.addStepIf(large, new Step.WriteSized(SMALL_COMMAND_BYTES, 1, false));
    if (SOMETIMES.drawOutcome(random)) {
      if (USUALLY.drawOutcome(random)) {
        addBackups(0);
      }
      addNewCluster();
    }
  }

  /** A positive {@code commandBytes} puts a command of that size into the backups. */
  private void addBackups(long commandBytes) {
    steps.addStep(USUALLY, new Step.Heal(ALL));
    if (steps.drawOption(SOMETIMES, FaultSettings.LEARNER_CHANGES)) {
      steps.addStep(new Step.ChangeLearners(random.drawNodes(voterChanges.getSpares(), 1), false));
    }
    steps.addStep(HALF, new Step.Snapshot(ALL));
    steps.addStepIf(commandBytes > 0, new Step.WriteSized(commandBytes, 1, false));
    for (int count = random.nextBoolean() ? 1 : 2; count > 0; count--) {
      steps.addWrites(steps.drawCount() + 4, USUALLY.drawOutcome(random));
      if (steps.drawOption(SOMETIMES, FaultSettings.VOTER_CHANGES)) {
        voterChanges.addUnfinishedChange(Nodes.NONE);
      }
      addToolFaults(ALL, BACKUP_CALL_BITS);
      if (features.contains(Feature.EXPORT)
          && (!features.contains(Feature.ONLINE_BACKUP) || random.nextBoolean())) {
        addExport();
      } else {
        addOnlineBackup();
      }
    }
  }

  /** After a plain backup, one is often asked of a node that may not know the newest writes. */
  private void addOnlineBackup() {
    steps.addStep(SOMETIMES, new Step.Write(random.drawBetween(8, 64), false));
    steps.addStep(SOMETIMES, new Step.Snapshot(LEADER, false));
    steps.addStep(new Step.BackUp(LEADER, false, false));
    Nodes node = voterChanges.drawVoter();
    Nodes others = voterChanges.getVoters().minus(node);
    switch (random.nextInt(others.isEmpty() ? 2 : 6)) {
      case 0 -> {
        steps.addWrites(6, true);
        steps.addStep(new Step.BackUp(LEADER, features.contains(Feature.DAMAGE_DETECTION), false));
      }
      case 2, 3 -> {
        steps.addStep(USUALLY, new Step.Elect(node));
        steps.addStep(new Step.Isolate(node));
        steps.addStep(new Step.Elect(others));
        steps.addWrites(2, true);
        steps.addStep(new Step.BackUp(node, false, false));
        steps.addStep(new Step.Heal(ALL));
      }
      case 4 -> {
        steps.addStepIf(
            random.nextBoolean(),
            new Step.StallDisk(node, steps.drawDuration(), steps.drawExecutor()));
        steps.addWrites(6, true);
        steps.addStep(new Step.Elect(node));
        steps.addStep(new Step.BackUp(node, false, false));
      }
      default -> {}
    }
  }

  /** The directories differ: one lags, has a longer log of an earlier term, or is in an install. */
  private void addExport() {
    Nodes voters = voterChanges.getVoters();
    Nodes node = voterChanges.drawVoter();
    switch (random.nextInt(voters.countNamed() < 3 ? 1 : 5)) {
      case 1 -> {
        steps.addStep(new Step.Isolate(node));
        steps.addWrites(6, true);
      }
      case 2, 3 -> {
        steps.addStep(new Step.Elect(node));
        steps.addStep(new Step.Isolate(node));
        steps.addStep(new Step.Burst(random.drawBetween(1, 12), node));
        steps.addStep(new Step.Elect(voters.minus(node)));
        steps.addWrites(3, true);
      }
      case 4 -> {
        steps.addLag(node);
        steps.addStep(new Step.Heal(node));
        steps.addArmedFault(
            node, steps.drawCrash(steps.drawElectionSpan(), ALL), 12, PhaseFilter.INSTALL);
        steps.addStep(new Step.Wait(settings.getValue(EnvironmentSettings.ELECTION_TIMEOUT)));
      }
      default -> {}
    }
    if (random.nextBoolean()) {
      steps.addStep(new Step.Burst(steps.drawCount(), LEADER));
      steps.addStep(
          new Step.Wait(
              random.drawMicros(
                  settings.getValue(EnvironmentSettings.DISK_LATENCY).multipliedBy(4))));
      steps.addCrash(ALL, FaultEffect.DEFAULT_DOWNTIME);
    }
    steps.addStep(
        new Step.Export(
            USUALLY.drawOutcome(random)
                ? ALL
                : random.drawNodes(voters, voters.countNamed() / 2 + 1),
            restored && features.contains(Feature.CLUSTER_IDENTITY),
            false));
    steps.addStep(new Step.Heal(ALL));
  }

  private void addNewCluster() {
    boolean identified = features.contains(Feature.CLUSTER_IDENTITY);
    Nodes oldVoters = voterChanges.getVoters();
    // The earlier cluster gets entries, terms and snapshots that the backup lacks.
    if (USUALLY.drawOutcome(random)) {
      if (random.nextBoolean()) {
        steps.addCrash(ALL, FaultEffect.DEFAULT_DOWNTIME);
      }
      steps.addStep(HALF, new Step.Elect(ALL));
      steps.addWrites(8, true);
    }
    if (steps.drawOption(SOMETIMES)) {
      Nodes lagging = voterChanges.drawVoter();
      steps.addLag(lagging);
      steps.addStep(new Step.Heal(lagging));
      steps.addStep(HALF, new Step.CatchUp(lagging));
    }

    Nodes voters = voterChanges.drawRestoredVoters();
    for (int voter : NodeSet.toArray(voters.named())) {
      Nodes node = Nodes.createSingleton(voter);
      addToolFaults(node, RESTORE_CALL_BITS);
      steps.addStepIf(
          features.contains(Feature.DAMAGE_DETECTION) && SOMETIMES.drawOutcome(random),
          new Step.DamageBackup(node, 24, false));
    }
    Nodes survivors =
        identified && random.nextBoolean()
            ? random.drawElement(List.of(ALL, LEADER, random.drawNodes(oldVoters, 1)))
            : Nodes.NONE;
    steps.addStep(new Step.Restore(voters, survivors, SOMETIMES.drawOutcome(random), false));
    restored = true;
    addFirstSteps(voters, identified);
  }

  /** The restored data must survive, and reach other nodes, before a snapshot replaces it. */
  private void addFirstSteps(Nodes voters, boolean identified) {
    if (steps.drawOption(SOMETIMES)) {
      steps.addStep(new Step.Wait(steps.drawDuration()));
      steps.addCrash(random.nextBoolean() ? ALL : voterChanges.drawVoter(), steps.drawDuration());
    }
    if (identified && random.nextBoolean()) {
      steps.addStep(new Step.Wait(steps.drawDuration()));
      steps.addStep(new Step.DeliverOld(ALL));
    }
    steps.addStep(new Step.Elect(ALL));
    steps.addStep(HALF, new Step.Burst(1, LEADER, true));
    steps.addWrites(4, true);
    if (steps.drawOption(HALF, FaultSettings.LOST_DISK_PERCENT)) {
      Nodes node = random.drawNodes(voters, 1);
      steps.addStep(
          identified && random.nextBoolean()
              ? new Step.ReturnOldDisk(node, false)
              : new Step.LoseDisk(node));
      steps.addStep(new Step.CatchUp(node));
    }
    if (steps.drawOption(SOMETIMES, FaultSettings.VOTER_CHANGES)) {
      voterChanges.addChange(Nodes.NONE, ChangeStage.COMMITTED);
    }
    steps.addStepIf(identified && steps.drawOption(RARELY), new Step.DeliverOld(ALL));
    steps.addStep(SOMETIMES, new Step.Snapshot(ALL));
    if (random.nextBoolean()) {
      steps.addCrash(ALL, steps.drawDuration());
    }
  }

  private void addToolFaults(Nodes nodes, int callBits) {
    while (HALF.drawOutcome(random)) {
      FaultEffect effect =
          steps.hasCapability(Capability.IO_ERROR_HANDLING) && SOMETIMES.drawOutcome(random)
              ? FaultEffect.drawIoError(random.drawElement(FaultKind.IO_ERRORS), random)
              : steps.drawCrash(Duration.ZERO, Nodes.NONE);
      long atCall = random.drawBetween(1, 1L << random.drawBetween(callBits - 1, callBits));
      steps.addStep(new Step.InterruptTool(nodes, effect.kind(), effect.loss(), atCall, false));
    }
  }
}
