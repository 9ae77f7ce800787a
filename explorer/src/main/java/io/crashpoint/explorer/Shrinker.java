package io.crashpoint.explorer;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.simulator.scenario.Action;
import io.crashpoint.simulator.scenario.CallAddress;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.FaultKind;
import io.crashpoint.simulator.scenario.Parameter;
import io.crashpoint.simulator.scenario.Setting;
import io.crashpoint.simulator.scenario.Settings;
import io.crashpoint.simulator.scenario.Step;
import io.crashpoint.simulator.schedule.Reduction;
import io.crashpoint.simulator.schedule.ScenarioFactory;
import io.crashpoint.simulator.schedule.Schedule;
import io.crashpoint.simulator.schedule.SeedToken;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Shrinks a violating run greedily: its faults, steps, settings, operation counts and lost writes.
 * The result is a function of the run alone.
 */
public final class Shrinker {
  private static final int MAX_PASS_COUNT = 4;
  private static final int KILL_LEVEL = 3;

  private final Reproducer reproducer;
  private Reproducer.Trial best;
  private long acceptedCount;

  private Shrinker(Reproducer reproducer, Reproducer.Trial original) {
    this.reproducer = reproducer;
    best = original;
  }

  /**
   * Returns {@code group} with its example shrunk.
   *
   * @throws IllegalStateException if the example does not replay to its trace digest
   */
  public static Finding shrinkGroup(RunExecutor executor, FindingGroup group) {
    ScenarioFactory factory = executor.getScenarioFactory();
    Schedule schedule = factory.getSchedule(SeedToken.parse(group.example().seed()));
    Reproducer reproducer = new Reproducer(executor, group);
    Reproducer.Trial original =
        reproducer.runSchedule(
            schedule.withReduction(Reduction.createIdentity(factory.createScenario(schedule))));
    if (original.outcome().traceDigest() != group.example().traceDigest()) {
      throw new IllegalStateException(
          "seed "
              + group.example().seed()
              + " did not replay to trace digest "
              + RunResult.formatDigest(group.example().traceDigest())
              + "; the target is not deterministic");
    }
    Reproducer.Trial shrunk = new Shrinker(reproducer, original).shrinkTrial();
    boolean powerLost =
        shrunk.injectedFaults().stream()
            .anyMatch(fault -> fault.effect().kind() == FaultKind.POWER_LOSS);
    return new Finding(
        group,
        factory.formatSeed(shrunk.schedule()),
        shrunk.scenario(),
        Objects.requireNonNull(shrunk.outcome().violation()),
        shrunk.outcome().traceDigest(),
        powerLost ? shrunk.scenario().settings().getDiskModel() : DiskModel.PROCESS,
        shrunk.injectedFaults().size());
  }

  private Reproducer.Trial shrinkTrial() {
    pinFaults();
    trySettings(
        1L << Setting.SNAPSHOT_BYTES.ordinal() | 1L << Setting.SNAPSHOT_CHUNK_BYTES.ordinal(), 0);
    long previousCount = -1;
    for (int pass = 0; pass < MAX_PASS_COUNT && previousCount != acceptedCount; pass++) {
      previousCount = acceptedCount;
      removeFaults();
      removeSteps();
      simplifySettings();
      simplifySteps();
    }
    simplifyFaults();
    return best;
  }

  /**
   * Replaces the steps that count down to a storage call with addressed faults, which survive edits
   * better; drops what the run never reached.
   */
  private void pinFaults() {
    List<Fault> scripted =
        best.scenario()
            .faults()
            .subList(0, best.scenario().faults().size() - best.schedule().faults().size());
    List<Fault> faults = new ArrayList<>();
    for (Reproducer.Injection injection : best.injectedFaults()) {
      CallAddress address = injection.address();
      if (address != null
          && scripted.stream().noneMatch(fault -> fault.address().equals(address))) {
        faults.add(new Fault(address, injection.effect()));
      }
    }
    List<Reduction.KeptStep> steps = new ArrayList<>();
    for (int index = 0; index < Math.min(getSteps().size(), best.lastStepIndex() + 1); index++) {
      Step step = best.scenario().steps().get(index);
      if (step.action() != Action.CRASH || step.getArgument(Parameter.AT_CALL) == 0) {
        steps.add(getSteps().get(index));
      }
    }
    Reproducer.Trial pinned =
        reproducer.runSchedule(
            best.schedule().withFaults(faults).withReduction(getReduction().withKeptSteps(steps)));
    if (reproducer.isReproduced(pinned)) {
      best = pinned;
    }
  }

  private void removeFaults() {
    for (int index = 0; index < best.schedule().faults().size(); index++) {
      List<Fault> faults = new ArrayList<>(best.schedule().faults());
      faults.remove(index);
      if (trySchedule(best.schedule().withFaults(faults))) {
        index--;
      }
    }
  }

  private void removeSteps() {
    for (int length = Math.max(1, Integer.highestOneBit(getSteps().size()) / 2);
        length > 0;
        length /= 2) {
      for (int end = getSteps().size(); end > 0; end -= length) {
        List<Reduction.KeptStep> steps = new ArrayList<>(getSteps());
        if (end <= steps.size()) {
          steps.subList(Math.max(0, end - length), end).clear();
          trySteps(steps);
        }
      }
    }
  }

  private void simplifySettings() {
    long differing = 0;
    for (Setting setting : Setting.values()) {
      // Steps name nodes, so the cluster keeps its size; timing and a milder disk model stay as
      // configured.
      boolean fixed =
          setting.isGeneratorInput()
              || List.of(
                      Setting.VOTERS,
                      Setting.SPARES,
                      Setting.ELECTION_TIMEOUT,
                      Setting.HEARTBEAT_INTERVAL,
                      Setting.SNAPSHOT_CHUNK_BYTES)
                  .contains(setting)
              || (setting == Setting.DISK_MODEL
                  && best.scenario().settings().getDiskModel() == DiskModel.PROCESS);
      if (!fixed
          && best.scenario().settings().getLong(setting) != Settings.SIMPLEST.getLong(setting)) {
        differing |= 1L << setting.ordinal();
      }
    }
    if (differing != 0 && !trySettings(differing, 0)) {
      for (long remaining = differing; remaining != 0; remaining &= remaining - 1) {
        trySettings(Long.lowestOneBit(remaining), 0);
      }
    }
    for (int index = 0; index < Math.min(Long.SIZE, best.scenario().library().size()); index++) {
      trySettings(0, 1L << index);
    }
  }

  private void simplifySteps() {
    for (int index = 0; index < getSteps().size(); index++) {
      boolean crash = best.scenario().steps().get(index).action() == Action.CRASH;
      for (int level = crash ? KILL_LEVEL : Reduction.MAX_LEVEL;
          index < getSteps().size() && level > getSteps().get(index).level();
          level--) {
        Step step = best.scenario().steps().get(index);
        // A level that halves a count to below 1 repeats a lower level.
        boolean counted =
            step.action().getParameters().contains(Parameter.COUNT)
                && step.getArgument(Parameter.COUNT) >> (level - getSteps().get(index).level()) > 0;
        if (crash || counted) {
          List<Reduction.KeptStep> steps = new ArrayList<>(getSteps());
          steps.set(index, new Reduction.KeptStep(steps.get(index).index(), level));
          trySteps(steps);
        }
      }
    }
  }

  /**
   * Tries, for each crash, a process kill, then a power loss that loses everything, then its own
   * loss; always without peers.
   */
  private void simplifyFaults() {
    for (int index = 0; index < best.schedule().faults().size(); index++) {
      Fault fault = best.schedule().faults().get(index);
      List<FaultEffect> effects =
          List.of(
              FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL),
              FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL),
              FaultEffect.create(fault.effect().kind(), fault.effect().loss()));
      for (FaultEffect effect :
          fault.effect().kind() == FaultKind.POWER_LOSS ? effects : effects.subList(2, 3)) {
        List<Fault> faults = new ArrayList<>(best.schedule().faults());
        faults.set(index, new Fault(fault.address(), effect));
        if (effect.equals(fault.effect()) || trySchedule(best.schedule().withFaults(faults))) {
          break;
        }
      }
    }
  }

  private boolean trySettings(long settings, long library) {
    Reduction reduction = getReduction();
    Reduction changed =
        new Reduction(
            reduction.simplifiedSettings() | settings,
            reduction.simplifiedLibrary() | library,
            reduction.keptSteps());
    return !changed.equals(reduction) && trySchedule(best.schedule().withReduction(changed));
  }

  private void trySteps(List<Reduction.KeptStep> steps) {
    trySchedule(best.schedule().withReduction(getReduction().withKeptSteps(steps)));
  }

  private boolean trySchedule(Schedule schedule) {
    Reproducer.Trial trial = reproducer.reproduceFinding(schedule);
    if (trial == null) {
      return false;
    }
    best = trial;
    acceptedCount++;
    if (trial.outcome().unreachedFaultCount() > 0
        || trial.lastStepIndex() + 1 < getSteps().size()) {
      pinFaults();
    }
    return true;
  }

  private Reduction getReduction() {
    return Objects.requireNonNull(best.schedule().reduction());
  }

  private List<Reduction.KeptStep> getSteps() {
    return getReduction().keptSteps();
  }
}
