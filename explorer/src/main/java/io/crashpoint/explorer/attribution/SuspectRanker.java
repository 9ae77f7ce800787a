package io.crashpoint.explorer.attribution;

import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.explorer.finding.CodeLocation;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.explorer.finding.FindingId;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.coverage.CoverageSite;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Script;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Ranks the library's methods by how likely they hold the bug of a shrunk finding. It adds two
 * scores: one for a method's position in the stacks of the cause, and one for how well a branch in
 * it separates failing from passing runs. journal/suspected-locations.md has the weights' origin.
 */
public final class SuspectRanker {
  private static final int MAX_LOCATION_COUNT = 8;
  private static final int ORDINARY_RUN_COUNT = 24;
  private static final int RESEEDED_RUN_COUNT = 12;
  private static final int MAX_REMOVED_STEP_COUNT = 16;

  /** The events that the neighbours, and again the ordinary runs, may execute. */
  private static final long EVENT_BUDGET = 300_000;

  private static final int HELPER_SUBJECT_COUNT = 4;
  private static final double CALLER_FACTOR = 0.7;
  private static final double MIN_STACK_CLASS_SCORE = 0.15;
  private static final double HANDLER_FACTOR = 3;
  private static final double RARITY_EXPONENT = 4;
  private static final double HALF_SCORE_AGE = 200;
  private static final Comparator<Suspect> SUSPECT_ORDER =
      Comparator.comparingDouble(Suspect::score)
          .thenComparing(suspect -> suspect.location().formatFrame());

  private record Suspect(CodeLocation location, double score) {}

  private final LoadedTarget target;
  private final Map<String, Set<String>> subjectsByMethod = new HashMap<>();
  private final List<Set<RunSpectrum.Branch>> failingRuns = new ArrayList<>();
  private final List<Set<RunSpectrum.Branch>> passingRuns = new ArrayList<>();

  private SuspectRanker(LoadedTarget target) {
    this.target = target;
  }

  /**
   * Returns one line of each of the most suspect methods, the most likely first.
   *
   * @param factory that of the campaign, whose fresh scenarios show which branches are common
   */
  public static List<CodeLocation> rankLocations(
      LoadedTarget target, ScenarioFactory factory, Finding finding) {
    Scenario scenario = finding.scenario();
    SuspectRanker ranker = new SuspectRanker(target);
    RunSpectrum spectrum =
        new RunSpectrum(target, finding.violation().node(), ranker.subjectsByMethod);
    String symptomId = FindingId.compute(spectrum.runScenario(scenario));
    ranker.failingRuns.add(spectrum.getBranches());
    ranker.runScenarios(listNeighbours(scenario), symptomId);
    ranker.runScenarios(listOrdinaryScenarios(factory, finding), symptomId);
    return ranker.combineScores(
        ranker.scoreStacks(finding.cause()), ranker.scoreBranches(spectrum));
  }

  /** A helper that serves many kinds of file or claim is unlikely to hold the bug of one. */
  private Map<String, Suspect> scoreStacks(Cause cause) {
    Map<String, Suspect> suspects = new HashMap<>();
    for (Cause.Stack stack : cause.stacks()) {
      Set<String> methods = new HashSet<>();
      double score = stack.weight();
      for (CodeLocation frame : stack.frames()) {
        String method = frame.formatMethod();
        if (methods.add(method)
            && subjectsByMethod.getOrDefault(method, Set.of()).size() < HELPER_SUBJECT_COUNT) {
          suspects.merge(method, new Suspect(frame, score), BinaryOperator.maxBy(SUSPECT_ORDER));
          score *= CALLER_FACTOR;
        }
      }
    }
    return suspects;
  }

  /** Gives each method the score of its best branch; a recent one and a handler count more. */
  private Map<String, Suspect> scoreBranches(RunSpectrum spectrum) {
    Map<String, Suspect> suspects = new HashMap<>();
    for (RunSpectrum.Branch branch : spectrum.getBranches()) {
      double failingShare = (double) countRuns(failingRuns, branch) / failingRuns.size();
      double passingShare = countRuns(passingRuns, branch) / (passingRuns.size() + 1.0);
      int age = spectrum.getAge(branch);
      double score =
          failingShare
              * Math.pow(1 - passingShare, RARITY_EXPONENT)
              * (age < 0 ? 0.5 : 1 / (1 + age / HALF_SCORE_AGE))
              * (branch.site().kind() == CoverageSite.Kind.HANDLER ? HANDLER_FACTOR : 1);
      CodeLocation location = convertSite(branch.site());
      suspects.merge(
          location.formatMethod(),
          new Suspect(location, score),
          BinaryOperator.maxBy(SUSPECT_ORDER));
    }
    return suspects;
  }

  /**
   * The best branch counts as much as the innermost frame if its class is on a stack, else half.
   */
  private List<CodeLocation> combineScores(
      Map<String, Suspect> stackSuspects, Map<String, Suspect> branchSuspects) {
    Set<String> stackClasses =
        stackSuspects.values().stream()
            .filter(suspect -> suspect.score() >= MIN_STACK_CLASS_SCORE)
            .map(suspect -> suspect.location().className())
            .collect(Collectors.toSet());
    double maxScore = branchSuspects.values().stream().mapToDouble(Suspect::score).max().orElse(1);
    Map<String, Suspect> suspects = new HashMap<>(stackSuspects);
    branchSuspects.forEach(
        (method, suspect) -> {
          double factor = stackClasses.contains(suspect.location().className()) ? 1 : 0.5;
          suspects.merge(
              method,
              new Suspect(suspect.location(), factor * suspect.score() / maxScore),
              (frame, branch) -> new Suspect(frame.location(), frame.score() + branch.score()));
        });
    return suspects.values().stream()
        .sorted(SUSPECT_ORDER.reversed())
        .limit(MAX_LOCATION_COUNT)
        .map(Suspect::location)
        .toList();
  }

  /** Returns fresh scenarios of the finding's profile, with snapshots no larger than its own. */
  private static List<Scenario> listOrdinaryScenarios(ScenarioFactory factory, Finding finding) {
    int profileIndex = SeedToken.parse(finding.seed()).schedule().profileIndex();
    long snapshotBytes = finding.scenario().settings().getLong(Setting.SNAPSHOT_BYTES);
    return LongStream.range(0, ORDINARY_RUN_COUNT)
        .mapToObj(seed -> factory.createScenario(Schedule.createFresh(profileIndex, seed)))
        .map(
            scenario ->
                scenario.settings().getLong(Setting.SNAPSHOT_BYTES) > snapshotBytes
                    ? scenario.withSettings(scenario.settings().withSnapshotBytes(snapshotBytes))
                    : scenario)
        .distinct()
        .toList();
  }

  /** Returns {@code scenario} with other seeds, without each fault, and without each late step. */
  private static List<Scenario> listNeighbours(Scenario scenario) {
    List<Scenario> neighbours = new ArrayList<>();
    for (int index = 0; index < scenario.faults().size(); index++) {
      neighbours.add(
          editScenario(scenario, 0, scenario.steps(), removeElement(scenario.faults(), index)));
    }
    int lastIndex = scenario.steps().size() - 1;
    for (int index = Math.max(0, lastIndex - MAX_REMOVED_STEP_COUNT); index < lastIndex; index++) {
      neighbours.add(
          editScenario(scenario, 0, removeElement(scenario.steps(), index), scenario.faults()));
    }
    for (int offset = 1; offset <= RESEEDED_RUN_COUNT; offset++) {
      neighbours.add(editScenario(scenario, offset, scenario.steps(), scenario.faults()));
    }
    return neighbours;
  }

  private static Scenario editScenario(
      Scenario scenario, long seedOffset, List<Step> steps, List<Fault> faults) {
    return new Scenario(
        scenario.seed() + seedOffset,
        scenario.settings(),
        scenario.library(),
        steps,
        Script.NONE,
        faults,
        scenario.masks());
  }

  private static <T> List<T> removeElement(List<T> elements, int index) {
    List<T> remaining = new ArrayList<>(elements);
    remaining.remove(index);
    return remaining;
  }

  /** A run that shows another symptom says nothing about this one. */
  private void runScenarios(List<Scenario> scenarios, String symptomId) {
    long eventCount = 0;
    for (int index = 0; index < scenarios.size() && eventCount < EVENT_BUDGET; index++) {
      RunSpectrum spectrum = new RunSpectrum(target, NodeSet.NO_NODE, subjectsByMethod);
      RunOutcome outcome;
      try {
        outcome = spectrum.runScenario(scenarios.get(index));
      } catch (IllegalStateException | IllegalArgumentException exception) {
        // An edited scenario that cannot run must not cost the finding.
        continue;
      }
      eventCount += outcome.statistics().getEventCount();
      if (outcome.violation() == null) {
        passingRuns.add(spectrum.getBranches());
      } else if (FindingId.compute(outcome).equals(symptomId)) {
        failingRuns.add(spectrum.getBranches());
      }
    }
  }

  private static long countRuns(List<Set<RunSpectrum.Branch>> runs, RunSpectrum.Branch branch) {
    return runs.stream().filter(branches -> branches.contains(branch)).count();
  }

  private static CodeLocation convertSite(CoverageSite site) {
    String fileName = site.className().replaceAll(".*\\.|\\$.*", "") + ".java";
    return CodeLocation.convertFrame(
        new StackTraceElement(site.className(), site.methodName(), fileName, site.line()));
  }
}
