package io.crashpoint.scenario.generation;

import static io.crashpoint.scenario.setting.Nodes.ALL;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.RandomStream;

/**
 * Generates the crashes, I/O errors and slow calls of a fresh seed. A run's parts are its start and
 * each step template.
 */
final class UniformFaultGenerator {
  private final Settings settings;
  private final RandomStream random;
  private final StepList steps;
  private final boolean fullSize;
  private final int[] crashCounts;
  private final int[] errorCounts;
  private final int[] slowCallCounts;
  private final long callCount;

  UniformFaultGenerator(Settings settings, RandomStream random, StepList steps, int templateCount) {
    this.settings = settings;
    this.random = random;
    this.steps = steps;
    fullSize = settings.getValue(ClusterSettings.FULL_SIZE);
    int partCount = templateCount + 1;
    crashCounts = distributeFaults(FaultSettings.CRASHES, partCount);
    errorCounts = distributeFaults(FaultSettings.IO_ERRORS, partCount);
    slowCallCounts = distributeFaults(FaultSettings.SLOW_CALLS, partCount);
    callCount = estimateCallCount(templateCount) / (fullSize ? 1 : partCount);
  }

  /**
   * Returns how many of the faults that {@code setting} counts are armed in each part of the run.
   * The estimate of a full-size run's calls is good enough to arm all at its start.
   */
  private int[] distributeFaults(Setting<Long> setting, int partCount) {
    int[] counts = new int[partCount];
    for (int index = 0; index < settings.getInt(setting); index++) {
      counts[fullSize ? 0 : random.nextInt(partCount)]++;
    }
    return counts;
  }

  /** Returns an estimate of the run's mutating storage calls. */
  private long estimateCallCount(int templateCount) {
    long callsPerNode =
        2
                * settings.getLong(TrafficSettings.WRITES)
                / (long) Math.sqrt(settings.getInt(TrafficSettings.CLIENTS))
            + (fullSize ? 25L : 50L) * templateCount
            + 10;
    return callsPerNode * settings.getLong(ClusterSettings.VOTERS);
  }

  /**
   * Arms the faults of part {@code partIndex}, at calls drawn uniformly from its estimated calls.
   */
  void addFaults(int partIndex, Nodes voters) {
    for (int index = 0; index < crashCounts[partIndex]; index++) {
      Nodes group =
          random.nextBoolean()
              ? ALL
              : random.drawNodes(voters, Math.max(1, (voters.countNamed() - 3) / 2));
      Nodes peers =
          random.drawPercent(settings.getLong(FaultSettings.GROUP_CRASH_PERCENT))
              ? group
              : Nodes.NONE;
      steps.addArmedFault(
          ALL, steps.drawCrash(steps.drawDuration(), peers), callCount, PhaseFilter.ANY);
      if (random.drawPercent(settings.getLong(FaultSettings.RECOVERY_CRASH_PERCENT))) {
        steps.addArmedFault(
            ALL, steps.drawCrash(steps.drawDuration(), Nodes.NONE), 8, PhaseFilter.RECOVERY);
      }
    }
    for (int index = 0; index < errorCounts[partIndex]; index++) {
      FaultKind kind = random.drawElement(FaultKind.IO_ERRORS);
      steps.addArmedFault(ALL, FaultEffect.drawIoError(kind, random), callCount, PhaseFilter.ANY);
    }
    for (int index = 0; index < slowCallCounts[partIndex]; index++) {
      steps.addArmedFault(
          ALL,
          FaultEffect.drawSlowCall(random, settings.getValue(EnvironmentSettings.ELECTION_TIMEOUT)),
          callCount,
          PhaseFilter.ANY);
    }
  }
}
