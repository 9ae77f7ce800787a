package io.crashpoint.triage.location;

import io.crashpoint.sandbox.LibraryCode;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.coverage.LibraryCoverage;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.finding.Finding;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Ranks the methods that a finding's runs execute by a weighted sum of their {@link Spectra}, their
 * relation to the stacks of the cause, and their size. journal/suspected-locations.md has the
 * weights' origin.
 */
public final class SuspectRanker {
  private static final int MAX_LOCATION_COUNT = 8;
  private static final int ORDINARY_RUN_COUNT = 24;

  private static final double MEAN_SURPRISE_WEIGHT = 3;
  private static final double CALLEE_SURPRISE_WEIGHT = 1.7;
  private static final double VIOLATION_SURPRISE_WEIGHT = 1.8;
  private static final double RARITY_WEIGHT = 2;
  private static final double SIZE_WEIGHT = 1.2;
  private static final int MAX_REFERENCE_COUNT = 25;
  private static final double FRAME_WEIGHT = 0.3;
  private static final double UNSYNCED_FRAME_WEIGHT = 8;
  private static final double FAULT_FRAME_WEIGHT = 5;

  /** Exceeds the sum of the others, because a replay has proved it. */
  private static final double PREEMPTION_WEIGHT = 25;

  /** About that of all spectra together; the baseline may have missed an older bug. */
  private static final double CHANGE_WEIGHT = 8;

  private static final double FRAME_CLASS_WEIGHT = 1.6;
  private static final double SYNC_WEIGHT = 1.8;
  private static final double STORAGE_CLASS_WEIGHT = 1.1;
  private static final double CALLER_FACTOR = 0.85;

  /** Keeps a spectrum without any evidence from being scaled up to 1. */
  private static final double NORMALIZATION_OFFSET = 0.05;

  private static final Predicate<String> IS_SYNC =
      Pattern.compile("(FileChannel|MappedByteBuffer)\\.force|FileDescriptor\\.sync")
          .asMatchPredicate();
  private static final Predicate<String> IS_STORAGE_CALL =
      Pattern.compile("(Files|FileChannel|RandomAccessFile|File(In|Out)putStream)\\..*")
          .asMatchPredicate();

  private final LibraryCode code;
  private final LibraryCoverage coverage;
  private final Spectra spectra;
  private final Map<String, List<Integer>> outcomesByMethod;
  private final Map<String, Double> scores = new HashMap<>();

  private SuspectRanker(LoadedTarget target, Spectra spectra) {
    code = target.getLibraryCode();
    coverage = target.getInstrumentedCopy().getCoverage();
    this.spectra = spectra;
    outcomesByMethod =
        IntStream.range(0, spectra.getOutcomes().getOutcomeCount())
            .filter(outcome -> spectra.computeFailingShare(outcome) > 0)
            .boxed()
            .collect(Collectors.groupingBy(outcome -> getLocation(outcome).formatTopLevelMethod()));
  }

  /**
   * Returns one line of each of the most suspect methods, the most likely first.
   *
   * @param factory that of the campaign, whose fresh scenarios show which code is common
   * @param eventCount the events of the finding's shrunk run up to its violation, or until its
   *     stall is evident
   * @param otherRuns unshrunk scenarios that show the finding
   * @param changedMethods those that differ from a build on which it was not found
   * @param overdue once true, no further run is made for comparison
   */
  public static List<CodeLocation> rankLocations(
      LoadedTarget target,
      ScenarioFactory factory,
      Finding finding,
      long eventCount,
      List<Scenario> otherRuns,
      Set<String> changedMethods,
      BooleanSupplier overdue) {
    if (finding.cause().isStorageCause()
        && changedMethods.isEmpty()
        && target.getLibraryCode().isLarge()) {
      // Trials have located the call, and spectra add little to that (journal/staged-triage.md).
      List<CodeLocation> frames = rankFrames(target.getLibraryCode(), finding.cause());
      if (!frames.isEmpty()) {
        return frames;
      }
    }
    Scenario scenario = finding.scenario();
    Spectra spectra =
        new Spectra(target, finding.cause().id(), finding.group().symptomIds(), overdue);
    spectra.addFailingRun(scenario, finding.cause(), eventCount);
    spectra.addRuns(
        Spectra.Source.EXAMPLES,
        otherRuns.stream()
            .filter(
                run ->
                    run.settings().getLong(ClusterSettings.SNAPSHOT_BYTES)
                        <= Settings.FULL_SIZE_SNAPSHOT_BYTES));
    spectra.addRuns(Spectra.Source.RESEEDED, NeighbourScenarios.listReseeded(scenario).stream());
    spectra.addRuns(Spectra.Source.REDUCED, NeighbourScenarios.listReduced(scenario).stream());
    spectra.addRuns(Spectra.Source.ORDINARY, streamOrdinaryScenarios(factory, finding));
    SuspectRanker ranker = new SuspectRanker(target, spectra);
    ranker.scoreSpectra();
    ranker.addScores(CHANGE_WEIGHT, method -> changedMethods.contains(method) ? 1 : 0);
    ranker.scoreStacks(finding.cause());
    if (finding.cause().isStorageCause()) {
      ranker.scoreStorageCode();
    }

    return ranker.scores.entrySet().stream()
        .filter(entry -> ranker.code.getMethod(entry.getKey()).hasLogic())
        .sorted(
            Map.Entry.<String, Double>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry::getKey))
        .limit(MAX_LOCATION_COUNT)
        .map(entry -> ranker.chooseLine(entry.getKey(), finding.cause()))
        .toList();
  }

  /**
   * Returns one frame of each method in the stacks of the actions and faults of {@code cause}, the
   * most likely first. It makes no run.
   */
  public static List<CodeLocation> rankFrames(LibraryCode code, Cause cause) {
    Map<String, Double> weights =
        weighFrames(cause, Cause.StackKind.ACTION, CodeLocation::formatTopLevelMethod);
    weighFrames(cause, Cause.StackKind.FAULT, CodeLocation::formatTopLevelMethod)
        .forEach((method, weight) -> weights.merge(method, weight, Double::sum));
    Set<String> methods = new HashSet<>();
    return cause.stacks().stream()
        .flatMap(stack -> stack.frames().stream())
        .filter(
            frame ->
                weights.containsKey(frame.formatTopLevelMethod())
                    && code.getMethod(frame.formatTopLevelMethod()).hasLogic()
                    && methods.add(frame.formatTopLevelMethod()))
        .sorted(
            Comparator.comparingDouble(
                frame -> -weights.getOrDefault(frame.formatTopLevelMethod(), 0.0)))
        .limit(MAX_LOCATION_COUNT)
        .toList();
  }

  private void scoreSpectra() {
    Map<String, Double> surprises = computeMaxima(spectra::computeMeanSurprise);
    addScores(MEAN_SURPRISE_WEIGHT, surprises);
    addScores(VIOLATION_SURPRISE_WEIGHT, computeMaxima(spectra::computeViolationSurprise));
    addScores(RARITY_WEIGHT, computeMaxima(spectra::computeNeighbourRarity));
    addScores(RARITY_WEIGHT, computeMaxima(spectra::computeRarity));
    addScores(
        CALLEE_SURPRISE_WEIGHT,
        method ->
            getReferences(method).stream()
                .filter(callee -> !callee.equals(method))
                .mapToDouble(callee -> surprises.getOrDefault(callee, 0.0))
                .max()
                .orElse(0));
    addScores(
        SIZE_WEIGHT,
        method -> StrictMath.log1p(Math.min(MAX_REFERENCE_COUNT, getReferences(method).size())));
  }

  private void scoreStacks(Cause cause) {
    addScores(
        PREEMPTION_WEIGHT,
        weighFrames(cause, Cause.StackKind.PREEMPTION, CodeLocation::formatTopLevelMethod));
    addScores(
        FAULT_FRAME_WEIGHT,
        weighFrames(cause, Cause.StackKind.FAULT, CodeLocation::formatTopLevelMethod));
    addScores(
        cause.isMissingSync() ? UNSYNCED_FRAME_WEIGHT : FRAME_WEIGHT,
        weighFrames(cause, Cause.StackKind.ACTION, CodeLocation::formatTopLevelMethod));
    Map<String, Double> classWeights =
        weighFrames(cause, Cause.StackKind.ACTION, CodeLocation::getTopLevelName);
    addScores(
        FRAME_CLASS_WEIGHT,
        method -> classWeights.getOrDefault(LibraryCode.getClassName(method), 0.0));
  }

  private void scoreStorageCode() {
    addScores(SYNC_WEIGHT, method -> reachesCall(method, IS_SYNC) ? 1 : 0);
    Set<String> storageClasses =
        outcomesByMethod.keySet().stream()
            .filter(method -> reachesCall(method, IS_STORAGE_CALL))
            .map(LibraryCode::getClassName)
            .collect(Collectors.toSet());
    addScores(
        STORAGE_CLASS_WEIGHT,
        method -> storageClasses.contains(LibraryCode.getClassName(method)) ? 1 : 0);
  }

  /** Returns whether {@code method}, or one that it refers to, makes such a call. */
  private boolean reachesCall(String method, Predicate<String> isCall) {
    return getReferences(method).stream()
        .anyMatch(callee -> isCall.test(callee) || getReferences(callee).stream().anyMatch(isCall));
  }

  private Set<String> getReferences(String method) {
    return code.getMethod(method).references();
  }

  private void addScores(double weight, Map<String, Double> valuesByMethod) {
    addScores(weight, method -> valuesByMethod.getOrDefault(method, 0.0));
  }

  private void addScores(double weight, ToDoubleFunction<String> valueOfMethod) {
    outcomesByMethod
        .keySet()
        .forEach(
            method ->
                scores.merge(method, weight * valueOfMethod.applyAsDouble(method), Double::sum));
  }

  /** Gives each method the value of its best outcome, relative to the best method's. */
  private Map<String, Double> computeMaxima(ToDoubleFunction<Integer> valueOfOutcome) {
    Map<String, Double> maxima = new HashMap<>();
    outcomesByMethod.forEach(
        (method, outcomes) ->
            maxima.put(method, outcomes.stream().mapToDouble(valueOfOutcome).max().orElseThrow()));
    double scale = maxima.values().stream().reduce(0.0, Math::max) + NORMALIZATION_OFFSET;
    maxima.replaceAll((method, value) -> value / scale);
    return maxima;
  }

  /** The innermost method of a stack has weight 1, and each caller less. */
  private static Map<String, Double> weighFrames(
      Cause cause, Cause.StackKind kind, Function<CodeLocation, String> keyOfFrame) {
    Map<String, Double> weights = new HashMap<>();
    for (Cause.Stack stack : cause.stacks()) {
      Set<String> methods = new HashSet<>();
      for (CodeLocation frame : stack.frames()) {
        if (stack.kind() == kind && methods.add(frame.formatTopLevelMethod())) {
          weights.merge(
              keyOfFrame.apply(frame),
              StrictMath.pow(CALLER_FACTOR, methods.size() - 1),
              Math::max);
        }
      }
    }
    return weights;
  }

  /**
   * Returns the line of {@code method} in a stack of {@code cause}, or else its most unusual one.
   */
  private CodeLocation chooseLine(String method, Cause cause) {
    return cause.stacks().stream()
        .flatMap(stack -> stack.frames().stream())
        .filter(frame -> frame.formatTopLevelMethod().equals(method))
        .findFirst()
        .orElseGet(
            () ->
                getLocation(
                    Collections.max(
                        Objects.requireNonNull(outcomesByMethod.get(method)),
                        Comparator.<Integer>comparingDouble(spectra::computeMeanSurprise)
                            .thenComparing(
                                outcome -> getLocation(outcome).formatFrame(),
                                Comparator.reverseOrder()))));
  }

  private CodeLocation getLocation(int outcomeIndex) {
    return CodeLocation.convertSite(
        coverage.getSite(spectra.getOutcomes().getSiteIndex(outcomeIndex)));
  }

  /** Returns fresh scenarios of the finding's profile, with snapshots no larger than its own. */
  private static Stream<Scenario> streamOrdinaryScenarios(
      ScenarioFactory factory, Finding finding) {
    int profileIndex = SeedToken.parse(finding.seed()).schedule().profileIndex();
    long snapshotBytes = finding.scenario().settings().getLong(ClusterSettings.SNAPSHOT_BYTES);
    return LongStream.range(0, ORDINARY_RUN_COUNT)
        .mapToObj(seed -> factory.createScenario(Schedule.createFresh(profileIndex, seed)))
        .map(
            scenario ->
                scenario.settings().getLong(ClusterSettings.SNAPSHOT_BYTES) > snapshotBytes
                    ? scenario.withSettings(scenario.settings().withSnapshotBytes(snapshotBytes))
                    : scenario)
        .distinct();
  }
}
