package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.simulator.RunOutcome;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Decides whether a build has the bug of a finding. A refactoring renames files and call sites, and
 * moves storage calls, so this compares rules, not ids, and also runs {@link ScenarioVariants}.
 */
public final class BisectCheck {

  private static final int MAX_VARIANT_COUNT = 1_000;

  private static final Pattern EXCEPTION_NAME = Pattern.compile("\\w+(Exception|Error)\\b");

  /** What a build shows. */
  public enum Answer {
    GOOD,
    BAD,
    /** Another violation or an error may hide the bug. */
    SKIP
  }

  /** An answer with its reason. */
  public record Result(Answer answer, String reason) {}

  private BisectCheck() {}

  public static Result checkBuild(Build build, CampaignConfig finding) {
    String rule = finding.finding().get("rule");
    if (rule == null) {
      throw new ConfigException("--bisect: expected a finding file, with finding.rule");
    }
    String exceptionName = findExceptionName(finding.finding().getOrDefault("message", ""));
    Predicate<RunOutcome> showsBug =
        outcome -> {
          Violation violation = outcome.violation();
          return violation != null
              && violation.rule().getId().equals(rule)
              && findExceptionName(violation.message()).equals(exceptionName);
        };
    RecordedScenario recorded = new RecordedScenario(build, finding, "bisect");
    RunOutcome own = WatchedTask.callWatched("a run of --bisect", recorded::runUnchanged);
    if (showsBug.test(own)) {
      return new Result(Answer.BAD, "its scenario breaks " + rule);
    }
    ScenarioVariants variants = new ScenarioVariants(recorded, MAX_VARIANT_COUNT);
    if (variants.runUntil((schedule, outcome) -> showsBug.test(outcome))) {
      return new Result(
          Answer.BAD, "variant " + variants.getVariantCount() + " of its scenario breaks " + rule);
    }
    int variantCount = variants.getVariantCount();
    int passedCount = variants.getPassedCount();
    Violation other = own.violation();
    if (other != null) {
      return new Result(Answer.SKIP, "its scenario ends at another violation: " + other.message());
    }
    // Another seed may elect another leader, so that many variants cannot complete their steps.
    return new Result(
        4 * passedCount >= variantCount ? Answer.GOOD : Answer.SKIP,
        "%d of %d variants of its scenario pass, and none breaks %s"
            .formatted(passedCount, variantCount, rule));
  }

  /** Unrelated exceptions break the same rules; returns an empty string if there is none. */
  private static String findExceptionName(String message) {
    return EXCEPTION_NAME.matcher(message).results().map(MatchResult::group).findFirst().orElse("");
  }
}
