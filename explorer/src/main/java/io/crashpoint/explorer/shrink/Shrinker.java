package io.crashpoint.explorer.shrink;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.explorer.finding.FindingGroup;
import io.crashpoint.model.Rule;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks a violating run greedily: its faults, steps, settings, operation counts and lost writes.
 * The result is a function of the run alone.
 */
public final class Shrinker {
  private static final int MAX_PASS_COUNT = 4;

  /** Bounds the length of a seed. */
  private static final int MAX_KEPT_SWITCH_COUNT = 256;

  private static final int MAX_ROUND_COUNT = 2_000;
  private static final int SMALL_STEP_COUNT = 15;
  private static final int SMALL_FAULT_COUNT = 4;
  private static final int KILL_LEVEL = 3;
  private static final int FEW_FAULT_COUNT = 3;
  private static final int RELOCATION_ATTEMPT_COUNT = 16;

  private final Reproducer reproducer;
  private Reproducer.Trial best;
  private final RandomStream random = new RandomStream(0, "shrinker", 0);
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
    return shrinkExample(executor, group, scenario -> true);
  }

  /**
   * Like {@link #shrinkGroup(RunExecutor, FindingGroup)}, but only to scenarios that satisfy {@code
   * condition}. A result that stays large is a local minimum, so the shortest other one of {@code
   * runs} is shrunk too.
   */
  public static Finding shrinkGroup(
      RunExecutor executor,
      FindingGroup group,
      List<RunFinding> runs,
      Predicate<Scenario> condition) {
    Finding first = shrinkExample(executor, group, condition);
    return runs.stream()
        .filter(run -> measureExcess(first) > 0 && !run.seed().equals(group.example().seed()))
        .min(Comparator.comparingLong(RunFinding::eventCount))
        .map(run -> shrinkExample(executor, group.withExample(run), condition))
        .filter(second -> measureExcess(second) < measureExcess(first))
        .orElse(first);
  }

  private static int measureExcess(Finding finding) {
    return Math.max(0, finding.scenario().steps().size() - SMALL_STEP_COUNT)
        + Math.max(0, finding.faultCount() - SMALL_FAULT_COUNT);
  }

  private static Finding shrinkExample(
      RunExecutor executor, FindingGroup group, Predicate<Scenario> condition) {
    ScenarioFactory factory = executor.getScenarioFactory();
    Schedule schedule = factory.getSchedule(SeedToken.parse(group.example().seed()));
    Reproducer reproducer = new Reproducer(executor, group, condition);
    Reduction reduction =
        Objects.requireNonNullElseGet(
            schedule.reduction(), () -> Reduction.createIdentity(factory.createScenario(schedule)));
    Reproducer.Trial original =
        reproducer.runSchedule(schedule.withReduction(reduction), List.of());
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
        shrunk.effects().stream().anyMatch(effect -> effect.kind() == FaultKind.POWER_LOSS);
    return new Finding(
        group,
        reproducer.findCause(shrunk).orElseThrow(),
        factory.formatSeed(shrunk.schedule()),
        shrunk.scenario(),
        Objects.requireNonNull(shrunk.outcome().violation()),
        shrunk.outcome().traceDigest(),
        powerLost ? shrunk.scenario().settings().getDiskModel() : DiskModel.PROCESS,
        shrunk.effects().size());
  }

  private Reproducer.Trial shrinkTrial() {
    if (Objects.requireNonNull(best.outcome().violation()).rule() == Rule.RESOURCE_LEAK) {
      return new LeakShrinker(reproducer, best).shrinkTrial();
    }
    pinFaults();
    removeSwitches(ThreadSwitch::methodId);
    advanceLastFault();
    trySettings(List.of(Setting.SNAPSHOT_BYTES, Setting.SNAPSHOT_CHUNK_BYTES), List.of());
    shrinkGreedily();
    for (int round = 0; round < MAX_ROUND_COUNT && isLarge() && reproducer.hasBudget(); round++) {
      if (removeRandomly()) {
        shrinkGreedily();
      }
    }
    simplifyFaults();
    removeSwitches(ThreadSwitch::id);
    return best;
  }

  private boolean isLarge() {
    return best.scenario().steps().size() > SMALL_STEP_COUNT
        || best.effects().size() > SMALL_FAULT_COUNT;
  }

  /**
   * A finding that depends on timing survives no removal of one chunk, because each shifts the
   * schedule. Each random subset is a new chance that the shifted schedule shows it too.
   */
  private boolean removeRandomly() {
    int keptPercent = 30 + random.nextInt(65);
    List<Reduction.KeptStep> steps =
        getSteps().stream().filter(step -> random.drawPercent(keptPercent)).toList();
    List<StepRelativeFault> faults = new ArrayList<>();
    for (int index = 0; index < best.faults().size(); index++) {
      if (index == best.faults().size() - 1 || random.drawPercent(keptPercent)) {
        faults.add(best.faults().get(index));
      }
    }
    return steps.size() + faults.size() < getSteps().size() + best.faults().size()
        && tryEdit(getReduction().withKeptSteps(steps), faults);
  }

  private void shrinkGreedily() {
    long previousCount = -1;
    for (int pass = 0; pass < MAX_PASS_COUNT && previousCount != acceptedCount; pass++) {
      previousCount = acceptedCount;
      keepLastFaults();
      removeChunks(() -> best.faults(), faults -> tryEdit(getReduction(), faults));
      mergeCrashes();
      removeChunks(this::getSteps, this::trySteps);
      simplifySettings();
      simplifySteps();
      removeChunks(() -> best.schedule().masks(), this::tryMasks);
    }
  }

  /**
   * Replaces the steps that count down to a storage call with addressed faults, which survive edits
   * better; drops what the run never reached.
   */
  private void pinFaults() {
    List<Reduction.KeptStep> steps = new ArrayList<>();
    for (int index = 0; index < Math.min(getSteps().size(), best.lastStepIndex() + 1); index++) {
      if (!best.scenario().steps().get(index).isArmedFault()) {
        steps.add(getSteps().get(index));
      }
    }
    List<Fault> faults =
        best.faults().stream().map(fault -> new Fault(fault.address(), fault.effect())).toList();
    Reproducer.Trial pinned =
        reproducer.runSchedule(
            best.schedule().withFaults(faults).withReduction(getReduction().withKeptSteps(steps)),
            List.of());
    if (reproducer.isReproduced(pinned)) {
      best = pinned;
    }
  }

  /**
   * Moves the last fault to the earliest point whose probe shows the finding, which drops every
   * fault after the cause.
   */
  private void advanceLastFault() {
    List<StepRelativeFault> faults = best.faults();
    if (faults.size() > 1) {
      tryMove(faults.subList(0, faults.size() - 1), faults.get(faults.size() - 1));
    }
  }

  /** Most findings need only the last few faults of the node that shows them. */
  private void keepLastFaults() {
    int node = Objects.requireNonNull(best.outcome().violation()).node();
    List<StepRelativeFault> own =
        best.faults().stream().filter(fault -> fault.node() == node).toList();
    for (int count = 0;
        count <= Math.min(own.size(), FEW_FAULT_COUNT) && count < best.faults().size();
        count++) {
      if (tryEdit(getReduction(), own.subList(own.size() - count, own.size()))) {
        return;
      }
    }
    if (!own.isEmpty() && !getSteps().isEmpty() && best.faults().size() > FEW_FAULT_COUNT) {
      relocateFaults(own);
    }
  }

  /**
   * Removing a fault changes all that follows, so the rest may miss the state that they need. This
   * puts a late one of {@code faults} on every voter, at random calls of its kind, and probes for
   * the last crash.
   */
  private void relocateFaults(List<StepRelativeFault> faults) {
    StepRelativeFault last = faults.get(faults.size() - 1);
    int lastCauseIndex = faults.size() - (last.isCrash() ? 2 : 1);
    StepRelativeFault crash =
        last.isCrash() ? last : last.withEffect(FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL));
    for (int attempt = 1; attempt <= RELOCATION_ATTEMPT_COUNT; attempt++) {
      // Every second attempt takes the last possible cause, every fourth the one before, and so on.
      StepRelativeFault cause =
          faults.get(Math.max(0, lastCauseIndex - Integer.numberOfTrailingZeros(attempt)));
      List<StepRelativeFault> causes = new ArrayList<>();
      for (int voter : NodeSet.toArray(best.scenario().settings().getInitialVoters())) {
        int step = random.nextBoolean() ? cause.step() : random.drawElement(getSteps()).index();
        causes.add(cause.withPosition(voter, step, 1 + random.nextInt(3)));
      }
      if (tryMove(causes, crash)) {
        return;
      }
    }
  }

  /**
   * Offers {@code edit} the current {@code elements} without each chunk, from halves to single
   * elements.
   */
  private static <T> void removeChunks(Supplier<List<T>> elements, Consumer<List<T>> edit) {
    for (int length = Math.max(1, Integer.highestOneBit(elements.get().size()) / 2);
        length > 0;
        length /= 2) {
      for (int end = elements.get().size(); end > 0; end -= length) {
        List<T> remaining = new ArrayList<>(elements.get());
        if (end <= remaining.size()) {
          remaining.subList(Math.max(0, end - length), end).clear();
          edit.accept(remaining);
        }
      }
    }
  }

  /**
   * A kill leaves unsynced data that only the node's next crash loses, so neither can be removed
   * alone. This tries the effect of the second crash at the position of the first.
   */
  private void mergeCrashes() {
    for (int index = best.faults().size() - 1;
        index > 0;
        index = Math.min(index, best.faults().size()) - 1) {
      List<StepRelativeFault> faults = new ArrayList<>(best.faults());
      StepRelativeFault second = faults.remove(index);
      StepRelativeFault first = faults.get(index - 1);
      if (first.node() == second.node()
          && first.effect().kind() == FaultKind.PROCESS_KILL
          && second.effect().kind() == FaultKind.POWER_LOSS) {
        faults.set(index - 1, first.withEffect(second.effect()));
        tryEdit(getReduction(), faults);
      }
    }
  }

  /** Removes all thread switches, or else groups of those with equal {@code idFunction}. */
  private void removeSwitches(Function<ThreadSwitch, Integer> idFunction) {
    Supplier<List<Integer>> ids =
        () ->
            best.outcome().statistics().getThreadSwitches().stream()
                .map(idFunction)
                .distinct()
                .toList();
    if (ids.get().isEmpty() || trySettings(List.of(Setting.PREEMPTION), List.of())) {
      return;
    }
    removeChunks(
        ids,
        kept -> {
          if (!kept.isEmpty() && kept.size() <= MAX_KEPT_SWITCH_COUNT) {
            tryEdit(getReduction().withKeptSwitches(kept), best.faults());
          }
        });
  }

  private void simplifySettings() {
    List<Setting<?>> differing = new ArrayList<>();
    for (Setting<?> setting : Setting.listSettings()) {
      // Steps name nodes, so the cluster keeps its size; timing and a milder disk model stay as
      // configured.
      boolean fixed =
          setting.isGeneratorInput()
              || List.of(
                      Setting.VOTERS,
                      Setting.SPARES,
                      Setting.KEPT_SWITCHES,
                      Setting.ELECTION_TIMEOUT,
                      Setting.HEARTBEAT_INTERVAL,
                      Setting.SNAPSHOT_CHUNK_BYTES)
                  .contains(setting)
              || (setting == Setting.DISK_MODEL
                  && best.scenario().settings().getDiskModel() == DiskModel.PROCESS);
      if (!fixed
          && !best.scenario()
              .settings()
              .getValue(setting)
              .equals(Settings.SIMPLEST.getValue(setting))) {
        differing.add(setting);
      }
    }
    if (!differing.isEmpty() && !trySettings(differing, List.of())) {
      differing.forEach(setting -> trySettings(List.of(setting), List.of()));
    }
    for (int index = 0; index < Math.min(Long.SIZE, best.scenario().library().size()); index++) {
      trySettings(List.of(), List.of(index));
    }
  }

  private void simplifySteps() {
    for (int index = 0; index < getSteps().size(); index++) {
      boolean crash = best.scenario().steps().get(index) instanceof Step.Crash;
      for (int level = crash ? KILL_LEVEL : Reduction.MAX_LEVEL;
          index < getSteps().size() && level > getSteps().get(index).level();
          level--) {
        Step step = best.scenario().steps().get(index);
        // A level that halves a count to below 1 repeats a lower level.
        boolean counted =
            step instanceof Step.Counted repeated
                && repeated.count() >> (level - getSteps().get(index).level()) > 0;
        if (crash || counted) {
          List<Reduction.KeptStep> steps = new ArrayList<>(getSteps());
          steps.set(index, new Reduction.KeptStep(steps.get(index).index(), level));
          trySteps(steps);
        }
      }
    }
  }

  /**
   * Returns the effects to try instead of {@code effect}, simplest first and all without peers. A
   * power loss precedes an I/O error, which would wrongly suggest a bug in error handling.
   */
  private static List<FaultEffect> listSimplerEffects(FaultEffect effect) {
    FaultEffect kill = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);
    FaultEffect powerLoss = FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL);
    FaultEffect withoutPeers = FaultEffect.create(effect.kind(), effect.loss());
    return switch (effect.kind()) {
      case POWER_LOSS -> List.of(kill, powerLoss, withoutPeers);
      case EIO, ENOSPC, SHORT_WRITE -> List.of(powerLoss, withoutPeers);
      case PROCESS_KILL, SLOW_CALL -> List.of(withoutPeers);
    };
  }

  private void simplifyFaults() {
    for (int index = 0; index < best.faults().size(); index++) {
      StepRelativeFault fault = best.faults().get(index);
      for (FaultEffect effect : listSimplerEffects(fault.effect())) {
        List<StepRelativeFault> faults = new ArrayList<>(best.faults());
        faults.set(index, fault.withEffect(effect));
        if (effect.equals(fault.effect()) || tryEdit(getReduction(), faults)) {
          break;
        }
      }
    }
  }

  private boolean trySettings(List<Setting<?>> settings, List<Integer> library) {
    Reduction reduction = getReduction();
    Reduction changed = reduction.withSimplified(settings, library);
    return !changed.equals(reduction) && tryEdit(changed, best.faults());
  }

  private void tryMasks(List<Mask> masks) {
    acceptTrial(
        reproducer.reproduceFinding(
            best.schedule().withFaults(List.of()).withMasks(masks), best.faults()));
  }

  private void trySteps(List<Reduction.KeptStep> steps) {
    tryEdit(getReduction().withKeptSteps(steps), best.faults());
  }

  private boolean tryEdit(Reduction reduction, List<StepRelativeFault> faults) {
    return acceptTrial(
        reproducer.reproduceFinding(
            best.schedule().withFaults(List.of()).withReduction(reduction), faults));
  }

  private boolean tryMove(List<StepRelativeFault> earlierFaults, StepRelativeFault lastFault) {
    Reproducer.Trial trial =
        reproducer.moveFault(best.schedule().withFaults(List.of()), earlierFaults, lastFault, 0);
    return trial != null && trial.faults().size() <= best.faults().size() && acceptTrial(trial);
  }

  private boolean acceptTrial(Reproducer.@Nullable Trial trial) {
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
    return Reproducer.getReduction(best.schedule());
  }

  private List<Reduction.KeptStep> getSteps() {
    return getReduction().keptSteps();
  }
}
