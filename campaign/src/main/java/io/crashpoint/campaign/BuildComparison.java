package io.crashpoint.campaign;

import io.crashpoint.campaign.reference.PrefixDigest;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.attribution.Attributor;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.explorer.finding.FindingGroup;
import io.crashpoint.explorer.finding.ViolatingRuns;
import io.crashpoint.explorer.shrink.Shrinker;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Decides whether the runs with one signature show a bug that an earlier build does not have. That
 * a run passes there proves little, because any edit can shift its schedule; the proof is a run
 * that is not shifted, or a shrunk run of which no variant, or far fewer variants, fail there.
 * Shrinking is costly, so one run stands for each {@link Cause#context} that the earlier build has
 * not shown.
 */
final class BuildComparison {
  private static final int SHORTEST_RUN_COUNT = 3;
  private static final int VARIANT_COUNT = 100;

  /**
   * Over five standard deviations of the difference between two counts with equal probabilities.
   */
  private static final int MIN_EXCESS_COUNT = 36;

  /** {@code example} is the one of {@code runs} that proves it. */
  record NewBug(RunFinding example, List<ViolatingRuns.Run> runs) {}

  private final Campaign campaign;
  private final RunExecutor executor;
  private final Build build;
  private final Build earlier;
  private final String findingId;

  BuildComparison(Campaign campaign, Build build, Build earlier, String findingId) {
    this.campaign = campaign;
    executor = new RunExecutor(campaign, build.target());
    this.build = build;
    this.earlier = earlier;
    this.findingId = findingId;
  }

  /** Replays each of {@code runs} on the earlier build. */
  Optional<NewBug> findNewBug(List<ViolatingRuns.Run> runs, int threadCount)
      throws InterruptedException {
    Set<Long> knownContexts = ConcurrentHashMap.newKeySet();
    List<ViolatingRuns.Run> differingRuns =
        Parallel.filterElements(
            runs,
            threadCount,
            "a run on an earlier build",
            run -> {
              Optional<Long> context = findEarlierContext(run.finding());
              context.ifPresent(knownContexts::add);
              return !context.equals(Optional.of(run.finding().context()));
            });
    List<ViolatingRuns.Run> unshiftedRuns =
        Parallel.filterElements(
            differingRuns,
            threadCount,
            "a run on an earlier build",
            run -> isPassedWithoutShift(run.finding()));
    if (!unshiftedRuns.isEmpty()) {
      unshiftedRuns.forEach(run -> knownContexts.remove(run.finding().context()));
      RunFinding proof =
          unshiftedRuns.stream()
              .map(ViolatingRuns.Run::finding)
              .min(Comparator.comparingLong(RunFinding::eventCount))
              .orElseThrow();
      return Optional.of(createNewBug(proof, differingRuns, knownContexts));
    }
    List<RunFinding> tested =
        selectTestedRuns(
            differingRuns.stream().map(ViolatingRuns.Run::finding).toList(), knownContexts);
    for (int start = 0; start < tested.size(); start += threadCount) {
      List<RunFinding> batch = tested.subList(start, Math.min(tested.size(), start + threadCount));
      List<RunFinding> proofs =
          Parallel.filterElements(
              batch, threadCount, "a comparison with an earlier build", this::isNewBug);
      if (!proofs.isEmpty()) {
        RunFinding proof = proofs.get(0);
        tested.subList(0, tested.indexOf(proof)).forEach(run -> knownContexts.add(run.context()));
        knownContexts.remove(proof.context());
        return Optional.of(createNewBug(proof, differingRuns, knownContexts));
      }
    }
    return Optional.empty();
  }

  private static NewBug createNewBug(
      RunFinding proof, List<ViolatingRuns.Run> differingRuns, Set<Long> knownContexts) {
    return new NewBug(
        proof,
        differingRuns.stream()
            .filter(run -> !knownContexts.contains(run.finding().context()))
            .toList());
  }

  /**
   * Returns whether the earlier build has the trace of {@code run} up to its violation, and no
   * violation.
   */
  private boolean isPassedWithoutShift(RunFinding run) {
    Scenario scenario = run.createScenario(executor.getScenarioFactory());
    Violation violation =
        Simulation.runScenario(executor.getTarget(), scenario, RunListener.NONE).violation();
    if (violation == null) {
      return false;
    }
    PrefixDigest earlierPrefix = new PrefixDigest(violation);
    Optional<RunOutcome> outcome = runOnEarlierBuild(scenario, earlierPrefix);
    PrefixDigest prefix = new PrefixDigest(violation);
    Simulation.runScenario(executor.getTarget(), scenario, prefix);
    return prefix.isEqualTo(earlierPrefix)
        && outcome.isPresent()
        && outcome.get().violation() == null;
  }

  /** Returns the shortest of {@code runs}, and the shortest in each context that is not known. */
  static List<RunFinding> selectTestedRuns(List<RunFinding> runs, Set<Long> knownContexts) {
    Set<Long> contexts = new HashSet<>(knownContexts);
    List<RunFinding> selected = new ArrayList<>();
    for (RunFinding run :
        runs.stream().sorted(Comparator.comparingLong(RunFinding::eventCount)).toList()) {
      if (contexts.add(run.context()) || selected.size() < SHORTEST_RUN_COUNT) {
        selected.add(run);
      }
    }
    return selected;
  }

  private Optional<Long> findEarlierContext(RunFinding run) {
    Scenario scenario = run.createScenario(executor.getScenarioFactory());
    return runOnEarlierBuild(scenario, RunListener.NONE)
        .flatMap(
            outcome ->
                outcome.traceDigest() == run.traceDigest()
                    ? Optional.of(run.context())
                    : findContext(earlier.target(), scenario, outcome));
  }

  /** Returns whether {@code scenario} does not show the finding on the earlier build. */
  boolean isPassedByEarlierBuild(Scenario scenario) {
    return runOnEarlierBuild(scenario, RunListener.NONE)
        .flatMap(outcome -> findContext(earlier.target(), scenario, outcome))
        .isEmpty();
  }

  private Optional<RunOutcome> runOnEarlierBuild(Scenario scenario, RunListener listener) {
    try {
      return Optional.of(Simulation.runScenario(earlier.target(), scenario, listener));
    } catch (IllegalArgumentException | IllegalStateException exception) {
      // The scenario may have a library setting that the earlier build lacks.
      return Optional.empty();
    }
  }

  private Optional<Long> findContext(LoadedTarget target, Scenario scenario, RunOutcome outcome) {
    return Attributor.findCause(target, scenario, outcome, findingId).map(Cause::context);
  }

  /** Shrinking keeps the context of {@code run}, because it could otherwise reach the older bug. */
  private boolean isNewBug(RunFinding run) {
    LoadedTarget target = executor.getTarget();
    Finding shrunk =
        Shrinker.shrinkGroup(
            executor,
            FindingGroup.create(run, 0, ""),
            List.of(),
            scenario ->
                findContext(
                        target,
                        scenario,
                        Simulation.runScenario(target, scenario, RunListener.NONE))
                    .equals(Optional.of(run.context())));
    CampaignConfig finding = ConfigReader.parse(findingId, shrunk.formatFile(campaign));
    long earlierCount = countShown(earlier, finding, findingId, VARIANT_COUNT - MIN_EXCESS_COUNT);
    long requiredCount = earlierCount + MIN_EXCESS_COUNT;
    return earlierCount == 0
        || (requiredCount < VARIANT_COUNT
            && countShown(build, finding, findingId, requiredCount) == requiredCount);
  }

  /**
   * Returns whether the scenario of {@code finding}, or one of its variants, shows it on {@code
   * tested}.
   */
  static boolean isShown(Build tested, CampaignConfig finding, String findingId) {
    return countShown(tested, finding, findingId, 1) > 0;
  }

  private static long countShown(
      Build tested, CampaignConfig finding, String findingId, long maxCount) {
    try {
      RecordedScenario recorded = new RecordedScenario(tested, finding, "baseline");
      ScenarioVariants variants = new ScenarioVariants(recorded);
      return Stream.concat(
              Stream.of(recorded.createScenario(recorded.getSchedule())),
              Stream.generate(variants::drawVariant).limit(VARIANT_COUNT))
          .filter(scenario -> Attributor.showsCause(tested.target(), scenario, findingId))
          .limit(maxCount)
          .count();
    } catch (IllegalArgumentException | IllegalStateException exception) {
      // A scenario that cannot run, such as one with an unknown setting, shows no known bug.
      return 0;
    }
  }
}
