package io.crashpoint.triage.shrink;

import io.crashpoint.model.Rule;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.simulator.recording.RunStatistics;
import io.crashpoint.triage.finding.Finding;
import io.crashpoint.triage.finding.FindingGroup;
import io.crashpoint.triage.finding.RunFinding;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * Shrinks a violating run greedily: its faults, steps, settings, operation counts and lost writes.
 * The result is a function of the run alone.
 */
public final class Shrinker {
  private static final int MAX_PASS_COUNT = 4;

  private static final int MAX_ROUND_COUNT = 2_000;
  private static final long RANDOM_REMOVAL_WORK = 500_000;
  private static final int SMALL_STEP_COUNT = 15;
  private static final int SMALL_FAULT_COUNT = 4;
  private static final int KILL_LEVEL = 3;

  /** A shrunk finding, and the {@code statistics} of its run. */
  public record Result(Finding finding, RunStatistics statistics) {}

  private final Reproducer reproducer;
  private final RandomStream random = new RandomStream(0, "shrinker", 0);
  private final ShrinkState state;
  private final FaultShrinker faultShrinker;
  private final SettingShrinker settingShrinker;

  private Shrinker(Reproducer reproducer, Reproducer.Trial original) {
    this.reproducer = reproducer;
    state = new ShrinkState(reproducer, original);
    faultShrinker = new FaultShrinker(state, random);
    settingShrinker = new SettingShrinker(state);
  }

  /**
   * Returns {@code group} with its shortest example shrunk. A result that stays large is a local
   * minimum, so the next example is then shrunk too, if half of the budget remains.
   *
   * @param keepsNode whether the violation must stay on its node, as that of a sweep must
   * @throws IllegalStateException if an example does not replay to its trace digest
   */
  public static Result shrinkGroup(
      LoadedTarget target, ScenarioFactory factory, boolean keepsNode, FindingGroup group) {
    Reproducer reproducer = new Reproducer(target, factory, keepsNode, group.example());
    Result first = shrinkExample(reproducer, factory, group, group.example());
    if (measureExcess(first) == 0
        || group.examples().size() == 1
        || !reproducer.hasHalfOfBudget()) {
      return first;
    }
    RunFinding next = group.examples().get(1);
    Result second =
        shrinkExample(new Reproducer(target, factory, keepsNode, next), factory, group, next);
    return measureExcess(second) < measureExcess(first) ? second : first;
  }

  private static int measureExcess(Result result) {
    Finding finding = result.finding();
    return Math.max(0, finding.scenario().steps().size() - SMALL_STEP_COUNT)
        + Math.max(0, finding.faultCount() - SMALL_FAULT_COUNT);
  }

  private static Result shrinkExample(
      Reproducer reproducer, ScenarioFactory factory, FindingGroup group, RunFinding example) {
    Schedule schedule = factory.getSchedule(SeedToken.parse(example.seed()));

    Reduction reduction =
        Objects.requireNonNullElseGet(
            schedule.reduction(), () -> Reduction.createIdentity(factory.createScenario(schedule)));
    Reproducer.Trial original =
        Objects.requireNonNull(reproducer.runSchedule(schedule.withReduction(reduction)));
    if (original.outcome().traceDigest() != example.traceDigest()) {
      throw new IllegalStateException(
          "seed "
              + example.seed()
              + " did not replay to trace digest "
              + HexFormat.of().toHexDigits(example.traceDigest())
              + "; the target is not deterministic");
    }
    Reproducer.Trial shrunk = new Shrinker(reproducer, original).shrinkTrial();

    Finding finding =
        new Finding(
            group,
            reproducer.findCause(shrunk).orElseThrow(),
            factory.formatSeed(shrunk.schedule()),
            shrunk.scenario(),
            Objects.requireNonNull(shrunk.outcome().violation()),
            shrunk.outcome().traceDigest(),
            shrunk.effects().size());
    return new Result(finding, shrunk.outcome().statistics());
  }

  private Reproducer.Trial shrinkTrial() {
    if (Objects.requireNonNull(state.getBest().outcome().violation()).rule()
        == Rule.RESOURCE_LEAK) {
      reproducer.requireCause();
      return new LeakShrinker(reproducer, state.getBest()).shrinkTrial();
    }
    if (settingShrinker.hasLargeSnapshots()) {
      // One run with large snapshots may exceed the budget, so this edit is not charged.
      reproducer.resetBudget();
      state.pinFaults();
      reproducer.resetBudget();
      settingShrinker.shrinkSnapshots();
    }
    reproducer.setBase(state.getBest());
    do {
      state.pinFaults();
      settingShrinker.removeSwitches(ThreadSwitch::methodId);
      faultShrinker.advanceLastFault();
      settingShrinker.shrinkSnapshots();
      shrinkGreedily();
    } while (state.restoreCause());
    do {
      shrinkRandomly();
      reproducer.renewBudget();
      settingShrinker.simplifyDiskModel();
      faultShrinker.simplifyFaults();
      settingShrinker.removeSwitches(ThreadSwitch::id);
    } while (state.restoreCause());
    return state.getBest();
  }

  private void shrinkRandomly() {
    long maxWork = reproducer.getWork() + RANDOM_REMOVAL_WORK;
    for (int round = 0;
        round < MAX_ROUND_COUNT
            && isLarge()
            && reproducer.hasBudget()
            && reproducer.getWork() < maxWork;
        round++) {
      if (removeRandomly()) {
        shrinkGreedily();
      }
    }
  }

  private boolean isLarge() {
    return state.getScenario().steps().size() > SMALL_STEP_COUNT
        || state.getBest().effects().size() > SMALL_FAULT_COUNT;
  }

  /**
   * A finding that depends on timing survives no removal of one chunk, because each shifts the
   * schedule. Each random subset is a new chance that the shifted schedule shows it too.
   */
  private boolean removeRandomly() {
    int keptPercent = 30 + random.nextInt(65);
    List<Reduction.KeptStep> steps =
        state.getSteps().stream().filter(step -> random.drawPercent(keptPercent)).toList();
    List<StepRelativeFault> faults = new ArrayList<>();
    for (int index = 0; index < state.getFaults().size(); index++) {
      if (index == state.getFaults().size() - 1 || random.drawPercent(keptPercent)) {
        faults.add(state.getFaults().get(index));
      }
    }
    return steps.size() + faults.size() < state.getSteps().size() + state.getFaults().size()
        && state.tryEdit(state.getReduction().withKeptSteps(steps), faults);
  }

  private void shrinkGreedily() {
    long previousCount = -1;
    for (int pass = 0; pass < MAX_PASS_COUNT && previousCount != state.getAcceptedCount(); pass++) {
      previousCount = state.getAcceptedCount();
      faultShrinker.removeFaults();
      Chunks.removeChunks(state::getSteps, this::trySteps);
      settingShrinker.simplifySettings();
      simplifySteps();
      Chunks.removeChunks(() -> state.getBest().schedule().masks(), state::tryMasks);
    }
  }

  private void simplifySteps() {
    for (int index = 0; index < state.getSteps().size(); index++) {
      boolean crash = state.getScenario().steps().get(index) instanceof Step.Crash;
      for (int level = crash ? KILL_LEVEL : Reduction.MAX_LEVEL;
          index < state.getSteps().size() && level > state.getSteps().get(index).level();
          level--) {
        Step step = state.getScenario().steps().get(index);
        // A level that halves a count to below 1 repeats a lower level.
        boolean counted =
            step instanceof Step.Counted repeated
                && repeated.count() >> (level - state.getSteps().get(index).level()) > 0;
        if (crash || counted) {
          List<Reduction.KeptStep> steps = new ArrayList<>(state.getSteps());
          steps.set(index, new Reduction.KeptStep(steps.get(index).index(), level));
          trySteps(steps);
        }
      }
    }
  }

  private void trySteps(List<Reduction.KeptStep> steps) {
    state.tryEdit(state.getReduction().withKeptSteps(steps), state.getFaults());
  }
}
