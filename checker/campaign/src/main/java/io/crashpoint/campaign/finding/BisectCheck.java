package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a build has the bug of a finding. A refactoring renames files and call sites, and
 * moves storage calls, so this runs {@link ScenarioVariants} too, and asks {@link FindingMatcher}.
 */
public final class BisectCheck {

  private static final int MAX_VARIANT_COUNT = 1_000;

  /** What a build shows. */
  public enum Answer {
    GOOD,
    BAD,
    /** Another violation or an error may hide the bug. */
    SKIP
  }

  /** An answer with its reason. */
  public record Result(Answer answer, String reason) {}

  private final Build build;
  private final FindingMatcher matcher;

  /** Describes the first run that may show the bug. */
  private @Nullable String doubt;

  private BisectCheck(Build build, CampaignConfig finding) {
    this.build = build;
    matcher = new FindingMatcher(build, finding, Set.of());
  }

  /** Returns the rule of {@code finding}; throws {@link ConfigException} if it is no finding. */
  public static String readRule(CampaignConfig finding) {
    String rule = finding.finding().get("rule");
    if (rule == null || !finding.isSingleScenario()) {
      throw new ConfigException("expected a finding file, with finding.rule and one scenario");
    }
    return rule;
  }

  /**
   * Returns whether the scenario of {@code finding} itself, and not only a variant, has its bug.
   */
  public static boolean isReproduced(Build build, CampaignConfig finding) {
    Scenario scenario = build.createScenario(finding);
    return WatchedTask.callWatched(
        "the run of a finding",
        () ->
            new BisectCheck(build, finding)
                .showsBug(
                    scenario, Simulation.runScenario(build.target(), scenario, RunListener.NONE)));
  }

  public static Result checkBuild(Build build, CampaignConfig finding) {
    var unused = readRule(finding);
    return new BisectCheck(build, finding).judgeBuild(finding);
  }

  private Result judgeBuild(CampaignConfig finding) {
    RecordedScenario recorded = new RecordedScenario(build, finding, "bisect");
    RunOutcome own = WatchedTask.callWatched("a run of --bisect", recorded::runUnchanged);
    String symptom = matcher.describeFinding();
    if (WatchedTask.callWatched(
        "a run of --bisect", () -> showsBug(build.createScenario(finding), own))) {
      return new Result(Answer.BAD, "its scenario breaks " + symptom);
    }

    ScenarioVariants variants = new ScenarioVariants(recorded, MAX_VARIANT_COUNT);
    if (variants.runUntil(
        (schedule, outcome) -> showsBug(recorded.createScenario(schedule), outcome))) {
      return new Result(
          Answer.BAD,
          "variant " + variants.getVariantCount() + " of its scenario breaks " + symptom);
    }
    int variantCount = variants.getVariantCount();
    int passedCount = variants.getPassedCount();
    Violation other = own.violation();
    if (other != null) {
      return new Result(Answer.SKIP, "its scenario ends at another violation: " + other.message());
    }
    String reason =
        doubt != null ? doubt : RecordingCheck.findShortfall(build, finding).orElse(null);
    if (reason != null) {
      return new Result(Answer.SKIP, reason);
    }
    // Another seed may elect another leader, so that many variants cannot complete their steps.
    return new Result(
        4 * passedCount >= variantCount ? Answer.GOOD : Answer.SKIP,
        "%s of %s variants of its scenario pass, and none breaks %s"
            .formatted(passedCount, variantCount, symptom));
  }

  private boolean showsBug(Scenario scenario, RunOutcome outcome) {
    List<Cause> causes =
        outcome.violation() == null
            ? List.of()
            : Attributor.findCauses(build.target(), scenario, outcome);
    FindingMatcher.Match match = matcher.matchRun(outcome, causes);
    // The answer "bad" names the finding's rule, so a run that breaks another one only raises
    // doubt.
    boolean isShown =
        match == FindingMatcher.Match.SAME
            && matcher.hasRule(Objects.requireNonNull(outcome.violation()));
    if (doubt == null && !isShown && match.compareTo(FindingMatcher.Match.UNKNOWN) <= 0) {
      doubt =
          causes.isEmpty()
              ? outcome.message()
              : "a run may show the bug, as '" + causes.get(0).signature() + "'";
    }
    return isShown;
  }
}
