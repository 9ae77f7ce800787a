package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.report.Check;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.RunStarts;
import io.crashpoint.simulator.node.ExceptionText;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.FindingGroup;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reruns an earlier finding on this build: its own scenario, then the crash points near its last
 * fault, then variants with other timings. An edit that only moves a bug, or shifts its schedule,
 * thus does not read as a fix.
 */
public final class FindingRerun {
  /** Calls that change the disk, on each side of the fault's. */
  private static final int NEIGHBOUR_DISTANCE = 8;

  /** Starts the name of the profile of a rerun's findings. */
  public static final String PROFILE_PREFIX = "rerun of ";

  /**
   * The outcome of a rerun, as plain values.
   *
   * @param groups the violations that it showed, of this finding or another; their seeds belong to
   *     {@link #createConfig}
   * @param checks those that it failed
   * @param skipped whether its own scenario does not show it, and no other timing was tried
   */
  public record Result(
      EarlierFinding earlier, List<FindingGroup> groups, List<Check> checks, boolean skipped) {

    /** Returns whether no other {@link RerunPart} can change its status. */
    public boolean isFinal() {
      return skipped || earlier.status() == FindingStatus.ONGOING;
    }

    /** Returns the result of this part and the {@code later} one. A fix needs both. */
    public Result mergePart(Result later) {
      Result deciding = later.computeRank() > computeRank() ? later : this;
      Map<String, FindingGroup> groupsById = new LinkedHashMap<>();
      // Each part repeats the own scenario, so the counts of two parts cannot be added.
      Stream.concat(groups.stream(), later.groups.stream())
          .forEach(group -> groupsById.putIfAbsent(group.id(), group));
      return new Result(
          deciding.earlier, List.copyOf(groupsById.values()), deciding.checks, deciding.skipped);
    }

    private int computeRank() {
      if (checks.stream().anyMatch(check -> check.verdict() == Verdict.ERROR)) {
        return 4;
      } else if (earlier.status() == FindingStatus.ONGOING) {
        return 3;
      } else if (!checks.isEmpty()) {
        return 2;
      }
      return earlier.status() == FindingStatus.FIXED ? 0 : 1;
    }
  }

  /**
   * Why the pass of a finding file's own run does not stand.
   *
   * @param scenario the run with the finding's signature; null if no run is known to have it
   */
  public record Recurrence(String description, @Nullable Scenario scenario) {}

  private final Build build;
  private final FindingFile file;
  private final RecordedScenario recorded;
  private final FindingMatcher matcher;
  private final Map<String, FindingGroup> groups = new LinkedHashMap<>();
  private final ScenarioVariants variants;
  private final RerunBudget budget;
  private final RerunPart part;
  private final @Nullable ScriptExpectation script;
  private int neighbourCount;
  private boolean skipped;

  /** The ids with which the first run that has the finding's bug shows it. */
  private List<String> shownIds = List.of();

  /** The id of the first violation that may be the finding's bug. */
  private @Nullable String similarId;

  /** Why the first undecided run has no verdict. */
  private @Nullable String undecidedReason;

  private FindingRerun(
      Build build, FindingFile file, Set<String> otherIds, RerunBudget budget, RerunPart part) {
    this.part = part;
    this.budget = budget;
    this.build = build;
    this.file = file;
    CampaignConfig config = file.parseConfig();
    recorded = new RecordedScenario(build, config, PROFILE_PREFIX + file.id());
    matcher = new FindingMatcher(build, config, otherIds);
    variants = new ScenarioVariants(recorded, part);
    script = ScriptExpectation.readExpectation(config).orElse(null);
  }

  /** Returns the configuration of the seeds in the result of {@code file}. */
  public static CampaignConfig createConfig(Build build, FindingFile file) {
    return new RecordedScenario(build, file.parseConfig(), PROFILE_PREFIX + file.id()).getConfig();
  }

  /**
   * Reruns {@code file} with one run at a time; it reads no file and keeps no state.
   *
   * @param otherIds the findings that are known to differ from that of {@code file}
   * @throws CancellationException if the host ends one of the runs
   */
  public static Result rerunFinding(Build build, FindingFile file, Set<String> otherIds) {
    return rerunPart(build, file, otherIds, RerunPart.WHOLE, () -> false);
  }

  /**
   * Does the same with only {@code part} of the other timings.
   *
   * @param skipsOtherTimings is asked if the own scenario has a verdict, and does not show the
   *     finding
   */
  public static Result rerunPart(
      Build build,
      FindingFile file,
      Set<String> otherIds,
      RerunPart part,
      BooleanSupplier skipsOtherTimings) {
    EarlierFinding earlier = file.createUnreproduced("");
    FindingRerun rerun;
    try {
      rerun = new FindingRerun(build, file, otherIds, RerunBudget.createUnlimited(), part);
    } catch (IllegalArgumentException exception) {
      // Only a baseline's finding gets here: a saved one is refused before the first run.
      return new Result(
          earlier.withStatus(
              FindingStatus.NOT_REPRODUCED,
              "its scenario cannot run on this build: " + exception.getMessage()),
          List.of(),
          List.of(),
          /* skipped= */ false);
    }
    try {
      EarlierFinding judged = rerun.judgeFinding(earlier, skipsOtherTimings);
      return judged.status() == FindingStatus.NOT_REPRODUCED
              && (file.saved() || rerun.undecidedReason != null)
          ? rerun.createFailure(
              judged,
              Verdict.INCONCLUSIVE,
              file.path()
                  + " did not test its finding: "
                  + judged.detail()
                  + (file.saved() ? "; update the file, or remove it from saved_findings" : ""))
          : new Result(judged, List.copyOf(rerun.groups.values()), List.of(), rerun.skipped);
    } catch (CancellationException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      String message = ExceptionText.sanitizeText(exception.toString());
      return rerun.createFailure(
          earlier.withStatus(FindingStatus.NOT_REPRODUCED, message), Verdict.ERROR, message);
    }
  }

  /**
   * For a {@code config} whose own scenario passes, returns a run with another timing that shows
   * its finding, or else why that pass is no fix. Returns nothing if the pass stands. The finding
   * of a script is its {@link ScriptExpectation}.
   */
  public static Optional<Recurrence> findRecurrence(
      Build build, CampaignConfig config, RerunBudget findingBudget) {
    Optional<ScriptExpectation> script = ScriptExpectation.readExpectation(config);
    RerunBudget budget =
        script.equals(Optional.of(ScriptExpectation.ANY_VIOLATION))
            ? RerunBudget.createForScript()
            : findingBudget;
    try (RunStarts unused = new RunStarts(budget::countRun)) {
      return Optional.ofNullable(config.finding().get("id"))
          .or(() -> script.map(expectation -> "script"))
          .map(id -> new FindingFile(id, id, id, config.text(), /* saved= */ true))
          .map(file -> new FindingRerun(build, file, Set.of(), budget, RerunPart.WHOLE))
          .flatMap(
              rerun ->
                  rerun
                      .searchOtherTimings()
                      .map(rerun::createRecurrence)
                      .or(rerun::findUndecidedRecurrence))
          .or(
              () ->
                  RecordingCheck.findShortfall(build, config)
                      .map(shortfall -> new Recurrence(shortfall, null)));
    }
  }

  /** Returns whether {@link #findRecurrence} may turn {@code outcome} into another verdict. */
  public static boolean needsOtherTimings(CampaignConfig config, RunOutcome outcome) {
    return outcome.verdict() == Verdict.PASS
        || (outcome.violation() == null
            && outcome.statistics().isScenarioIncomplete()
            && ScriptExpectation.readExpectation(config).isPresent());
  }

  private Optional<Recurrence> findUndecidedRecurrence() {
    return describeDoubt()
        .map(doubt -> "the file's own run passes, but " + doubt)
        .or(
            () ->
                budget.isExhausted() && namesViolation() && !variants.hasMinimumCount()
                    ? Optional.of(budget.describeExhaustion())
                    : Optional.empty())
        .map(description -> new Recurrence(description, null));
  }

  /** Describes a run with another timing that is {@link FindingMatcher.Match#UNKNOWN}, if any. */
  private Optional<String> describeDoubt() {
    if (undecidedReason != null) {
      return Optional.of("with another timing " + undecidedReason);
    }
    if (similarId == null) {
      return Optional.empty();
    }
    FindingGroup similar = getGroup(similarId);
    String doubt = "another timing shows '" + similar.signature() + "', which may be its bug";
    return Optional.of(
        script == null
            ? doubt
            : "%s, although its message lacks the expected text '%s': %s"
                .formatted(doubt, script.message(), similar.violation().message()));
  }

  private Recurrence createRecurrence(String source) {
    String prefix =
        (script == null
                ? "the file's own run passes, but "
                : "the script's own run breaks no rule, but ")
            + source;
    return isIdentified()
        ? new Recurrence(
            prefix
                + (namesViolation() ? " shows the finding" : " does")
                + ", and is replayed instead",
            getGroup(shownIds.get(0))
                .example()
                .createScenario(build.createFactory(recorded.getConfig())))
        : new Recurrence(
            prefix
                + " breaks its rule, which may have another cause; list the file under saved_findings to get that run",
            null);
  }

  private FindingGroup getGroup(String id) {
    return Objects.requireNonNull(groups.get(id));
  }

  /** Returns the kind of run that shows the finding, if one does. */
  private Optional<String> searchOtherTimings() {
    if (script != null) {
      ScenarioVariants reseeded = ScenarioVariants.createReseeded(recorded);
      if (runVariants(reseeded)) {
        return Optional.of("its run with scenario_seed " + reseeded.getVariantCount());
      }
      if (!namesViolation()) {
        // A violation after another fault would say nothing about this script.
        return Optional.empty();
      }
    }
    List<Schedule> neighbours =
        callWatched(() -> NeighbouringFaults.listSchedules(recorded, NEIGHBOUR_DISTANCE));
    neighbourCount = neighbours.size();
    for (int index = part.index(); index < neighbourCount; index += part.count()) {
      runSchedule(neighbours.get(index));
      if (isShown()) {
        return Optional.of("a neighbouring crash point");
      }
      if (budget.isExhausted()) {
        return Optional.empty();
      }
    }
    return runVariants(variants) ? Optional.of("a variant of its scenario") : Optional.empty();
  }

  /** Returns whether one of {@code candidates} shows the finding. */
  private boolean runVariants(ScenarioVariants candidates) {
    var unused =
        candidates.runUntil(
            (schedule, outcome) -> {
              addFindings(schedule, outcome);
              return isShown() || budget.isExhausted();
            });
    return isShown();
  }

  private boolean namesViolation() {
    return !ScriptExpectation.ANY_VIOLATION.equals(script);
  }

  private Result createFailure(EarlierFinding earlier, Verdict verdict, String detail) {
    return new Result(
        earlier,
        List.copyOf(groups.values()),
        List.of(new Check("rerun of " + file.id(), verdict, detail)),
        /* skipped= */ false);
  }

  private EarlierFinding judgeFinding(EarlierFinding earlier, BooleanSupplier skipsOtherTimings) {
    runSchedule(recorded.getSchedule());
    if (isShown()) {
      return markOngoing(earlier, "its scenario still shows it");
    }
    skipped = undecidedReason == null && skipsOtherTimings.getAsBoolean();
    if (skipped) {
      return earlier.withStatus(FindingStatus.NOT_REPRODUCED, "no other timing was tried");
    }
    List<String> ownIds = List.copyOf(groups.keySet());
    String ownUndecidedReason = undecidedReason;
    String source = searchOtherTimings().orElse(null);
    if (source != null) {
      return isIdentified()
          ? markOngoing(earlier, source + " shows it")
          : earlier.withStatus(
              FindingStatus.NOT_REPRODUCED,
              "only " + source + " breaks its rule, which may have another cause");
    }
    if (ownUndecidedReason != null) {
      return earlier.withStatus(FindingStatus.NOT_REPRODUCED, ownUndecidedReason);
    }
    if (!ownIds.isEmpty()) {
      return earlier.withStatus(
          FindingStatus.NOT_REPRODUCED, "its scenario ends at the finding " + ownIds.get(0));
    }
    RunOutcome scripted = callWatched(recorded::runUnchanged);
    Violation violation = scripted.violation();
    if (violation != null) {
      throw new IllegalStateException(
          "only one of two runs of its scenario has a violation: " + violation.message());
    }
    String reason =
        describeDoubt()
            .or(() -> RecordingCheck.findShortfall(build, file.parseConfig()))
            .orElse(null);
    if (scripted.verdict() != Verdict.PASS) {
      EarlierFinding missed =
          earlier.withStatus(
              FindingStatus.NOT_REPRODUCED,
              scripted.message() + (reason == null ? "" : "; " + reason));
      return reason == null ? missed.withMissedFault() : missed;
    }
    if (reason != null) {
      return earlier.withStatus(FindingStatus.NOT_REPRODUCED, reason);
    }
    return earlier.withStatus(
        FindingStatus.FIXED,
        "its scenario reached every fault and passes; %s and %s do not show it"
            .formatted(
                Formats.formatCount(neighbourCount, "neighbouring fault"),
                part.count() > 1
                    ? "its variants"
                    : Formats.formatCount(variants.getVariantCount(), "variant")));
  }

  private EarlierFinding markOngoing(EarlierFinding earlier, String detail) {
    return shownIds.contains(file.id())
        ? earlier.withStatus(FindingStatus.ONGOING, detail)
        : earlier
            .withFindingIds(shownIds)
            .withStatus(FindingStatus.ONGOING, detail + ", as " + String.join(", ", shownIds));
  }

  private boolean isShown() {
    return !shownIds.isEmpty();
  }

  /** Returns whether the run that shows the finding has more than its rule in common with it. */
  private boolean isIdentified() {
    return script != null || matcher.hasSignature() || shownIds.contains(file.id());
  }

  private void runSchedule(Schedule schedule) {
    var unused =
        callWatched(
            () -> {
              RunOutcome outcome = recorded.runScenario(recorded.createScenario(schedule));
              addFindings(schedule, outcome);
              return outcome;
            });
  }

  private void addFindings(Schedule schedule, RunOutcome outcome) {
    budget.addOutcome(outcome);
    Violation violation = outcome.violation();
    if (violation == null) {
      if (undecidedReason == null
          && matcher.matchRun(outcome, List.of()) == FindingMatcher.Match.UNKNOWN) {
        undecidedReason = outcome.message();
      }
      return;
    }
    String profile = recorded.getConfig().profiles().get(0).name();
    List<Cause> causes =
        Attributor.findCauses(build.target(), recorded.createScenario(schedule), outcome);
    for (Cause cause : causes) {
      groups.merge(
          cause.id(),
          FindingGroup.create(
              cause.createFinding(recorded.formatSeed(schedule), outcome), 0, profile),
          FindingGroup::mergeGroup);
    }
    FindingMatcher.Match match = matcher.matchRun(outcome, causes);
    List<String> matchingIds =
        causes.stream()
            .filter(cause -> matcher.matchCause(violation, cause) == match)
            .map(Cause::id)
            .toList();
    if (match == FindingMatcher.Match.SAME) {
      // A run with the recorded trace shows the finding whatever its causes are.
      shownIds = matchingIds.isEmpty() ? causes.stream().map(Cause::id).toList() : matchingIds;
    } else if (match == FindingMatcher.Match.UNKNOWN && similarId == null) {
      similarId = matchingIds.get(0);
    }
  }

  private <T> T callWatched(Supplier<T> run) {
    return WatchedTask.callWatched("the rerun of " + file.id(), run);
  }
}
