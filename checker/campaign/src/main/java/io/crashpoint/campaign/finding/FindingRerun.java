package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Rule;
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
import io.crashpoint.triage.finding.FindingId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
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

  private static final int MAX_VARIANT_COUNT = 100;

  /**
   * The outcome of a rerun, as plain values.
   *
   * @param groups the violations that it showed, of this finding or another; their seeds belong to
   *     {@link #createConfig}
   * @param checks those that it failed
   */
  public record Result(EarlierFinding earlier, List<FindingGroup> groups, List<Check> checks) {}

  /**
   * Why the pass of a finding file's own run does not stand.
   *
   * @param scenario the run with the finding's signature; null if no run is known to have it
   */
  public record Recurrence(String description, @Nullable Scenario scenario) {}

  private final Build build;
  private final FindingFile file;
  private final Map<String, String> header;
  private final RecordedScenario recorded;
  private final Map<String, FindingGroup> groups = new LinkedHashMap<>();
  private final ScenarioVariants variants;
  private final RerunBudget budget;
  private int neighbourCount;

  /** A stall in one of the runs, which may be the finding. */
  private @Nullable String undecidedStall;

  private FindingRerun(Build build, FindingFile file) {
    this(build, file, RerunBudget.createUnlimited());
  }

  private FindingRerun(Build build, FindingFile file, RerunBudget budget) {
    this.budget = budget;
    this.build = build;
    this.file = file;
    CampaignConfig config = file.parseConfig();
    header = config.finding();
    recorded = new RecordedScenario(build, config, PROFILE_PREFIX + file.id());
    variants = new ScenarioVariants(recorded, MAX_VARIANT_COUNT);
  }

  /** Returns the configuration of the seeds in the result of {@code file}. */
  public static CampaignConfig createConfig(Build build, FindingFile file) {
    return new FindingRerun(build, file).recorded.getConfig();
  }

  /** Reruns {@code file} with one run at a time; it reads no file and keeps no state. */
  public static Result rerunFinding(Build build, FindingFile file) {
    EarlierFinding earlier = file.createUnreproduced("");
    FindingRerun rerun;
    try {
      rerun = new FindingRerun(build, file);
    } catch (IllegalArgumentException exception) {
      // Only a baseline's finding gets here: a saved one is refused before the first run.
      return new Result(
          earlier.withStatus(
              FindingStatus.NOT_REPRODUCED,
              "its scenario cannot run on this build: " + exception.getMessage()),
          List.of(),
          List.of());
    }
    try {
      EarlierFinding judged = rerun.judgeFinding(earlier);
      return judged.status() == FindingStatus.NOT_REPRODUCED
              && (file.saved() || rerun.undecidedStall != null)
          ? rerun.createFailure(
              judged,
              Verdict.INCONCLUSIVE,
              file.path()
                  + " did not test its finding: "
                  + judged.detail()
                  + "; update the file"
                  + (file.saved() ? ", or remove it from saved_findings" : ""))
          : new Result(judged, List.copyOf(rerun.groups.values()), List.of());
    } catch (RuntimeException exception) {
      String message = ExceptionText.sanitizeText(exception.toString());
      return rerun.createFailure(
          earlier.withStatus(FindingStatus.NOT_REPRODUCED, message), Verdict.ERROR, message);
    }
  }

  /**
   * For a {@code config} whose own scenario passes, returns a run with another timing that shows
   * its finding, or else why that pass is no fix. Returns nothing if the pass stands.
   */
  public static Optional<Recurrence> findRecurrence(
      Build build, CampaignConfig config, RerunBudget budget) {
    try (RunStarts unused = new RunStarts(budget::countRun)) {
      return Optional.ofNullable(config.finding().get("id"))
          .map(id -> new FindingFile(id, id, id, config.text(), /* saved= */ true))
          .map(file -> new FindingRerun(build, file, budget))
          .flatMap(
              rerun ->
                  rerun
                      .searchOtherTimings()
                      .map(rerun::createRecurrence)
                      .or(rerun::findUndecidedRecurrence))
          .or(
              () ->
                  RecordingCheck.findShortfall(build.id(), config)
                      .map(shortfall -> new Recurrence(shortfall, null)));
    }
  }

  private Optional<Recurrence> findUndecidedRecurrence() {
    if (undecidedStall != null) {
      return Optional.of(
          new Recurrence(
              "the file's own run passes, but with another timing " + undecidedStall, null));
    }
    return budget.isExhausted() && !variants.hasMinimumCount()
        ? Optional.of(new Recurrence(budget.describeExhaustion(), null))
        : Optional.empty();
  }

  private Recurrence createRecurrence(String source) {
    String prefix = "the file's own run passes, but " + source;
    FindingGroup group = groups.get(file.id());
    return group == null
        ? new Recurrence(
            prefix
                + " breaks its rule, which may have another cause; list the file under saved_findings to get that run",
            null)
        : new Recurrence(
            prefix + " shows the finding, and is replayed instead",
            group.example().createScenario(build.createFactory(recorded.getConfig())));
  }

  /** Returns the kind of run that shows the finding, if one does. */
  private Optional<String> searchOtherTimings() {
    List<Schedule> neighbours =
        callWatched(() -> NeighbouringFaults.listSchedules(recorded, NEIGHBOUR_DISTANCE));
    neighbourCount = neighbours.size();
    for (Schedule neighbour : neighbours) {
      runSchedule(neighbour);
      if (isShown()) {
        return Optional.of("a neighbouring crash point");
      }
      if (budget.isExhausted()) {
        return Optional.empty();
      }
    }
    var unused =
        variants.runUntil(
            (schedule, outcome) -> {
              addFindings(schedule, outcome);
              return isShown() || budget.isExhausted();
            });
    return isShown() ? Optional.of("a variant of its scenario") : Optional.empty();
  }

  private Result createFailure(EarlierFinding earlier, Verdict verdict, String detail) {
    return new Result(
        earlier,
        List.copyOf(groups.values()),
        List.of(new Check("rerun of " + file.id(), verdict, detail)));
  }

  private EarlierFinding judgeFinding(EarlierFinding earlier) {
    RunOutcome own = runSchedule(recorded.getSchedule());
    if (groups.containsKey(file.id())) {
      return earlier.withStatus(FindingStatus.ONGOING, "its scenario still shows it");
    }
    List<String> ownIds = List.copyOf(groups.keySet());
    // A renamed method changes the signature, but not the trace.
    if (isShown()
        || (!ownIds.isEmpty()
            && RunResult.formatDigest(own.traceDigest()).equals(header.get("trace_digest")))) {
      return earlier
          .withFindingIds(ownIds)
          .withStatus(
              FindingStatus.ONGOING,
              "its scenario still shows it, as " + String.join(", ", ownIds));
    }
    String source = searchOtherTimings().orElse(null);
    if (source != null) {
      return groups.containsKey(file.id())
          ? earlier.withStatus(FindingStatus.ONGOING, source + " shows it")
          : earlier.withStatus(
              FindingStatus.NOT_REPRODUCED,
              "only " + source + " breaks its rule, which may have another cause");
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
    if (scripted.verdict() != Verdict.PASS) {
      return earlier.withStatus(FindingStatus.NOT_REPRODUCED, scripted.message());
    }
    if (undecidedStall != null) {
      return earlier.withStatus(
          FindingStatus.NOT_REPRODUCED, "with another timing " + undecidedStall);
    }
    String shortfall = RecordingCheck.findShortfall(build.id(), file.parseConfig()).orElse(null);
    if (shortfall != null) {
      return earlier.withStatus(FindingStatus.NOT_REPRODUCED, shortfall);
    }
    return earlier.withStatus(
        FindingStatus.FIXED,
        "its scenario reached every fault and passes; %s and %s do not show it"
            .formatted(
                Formats.formatCount(neighbourCount, "neighbouring fault"),
                Formats.formatCount(variants.getVariantCount(), "variant")));
  }

  /**
   * The id of a finding of an earlier release is not that of a signature, so its rule is compared.
   */
  private boolean isShown() {
    return FindingId.isSignatureId(file.id())
        ? groups.containsKey(file.id())
        : groups.values().stream()
            .anyMatch(group -> group.violation().rule().getId().equals(header.get("rule")));
  }

  private RunOutcome runSchedule(Schedule schedule) {
    return callWatched(
        () -> {
          RunOutcome outcome = recorded.runScenario(recorded.createScenario(schedule));
          addFindings(schedule, outcome);
          return outcome;
        });
  }

  private void addFindings(Schedule schedule, RunOutcome outcome) {
    budget.addOutcome(outcome);
    if (undecidedStall == null && Rule.NO_PROGRESS.getId().equals(header.get("rule"))) {
      undecidedStall = outcome.statistics().getUndecidedStall();
    }
    if (outcome.violation() == null) {
      return;
    }
    String profile = recorded.getConfig().profiles().get(0).name();
    for (Cause cause :
        Attributor.findCauses(build.target(), recorded.createScenario(schedule), outcome)) {
      groups.merge(
          cause.id(),
          FindingGroup.create(
              cause.createFinding(recorded.formatSeed(schedule), outcome), 0, profile),
          FindingGroup::mergeGroup);
    }
  }

  private <T> T callWatched(Supplier<T> run) {
    return WatchedTask.callWatched("the rerun of " + file.id(), run);
  }
}
