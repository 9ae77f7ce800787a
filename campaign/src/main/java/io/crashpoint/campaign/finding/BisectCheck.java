package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.recording.RunStatistics;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Decides whether a build has the bug of a finding. A refactoring renames files and call sites, and
 * moves storage calls, so this compares rules, not ids, and also runs {@link ScenarioVariants}.
 */
public final class BisectCheck {
  private static final int MIN_VARIANT_COUNT = 16;
  private static final int MAX_VARIANT_COUNT = 1_000;

  /** Events, plus one for every 500 snapshot bytes, that the variants may execute. */
  private static final long WORK_BUDGET = 10_000_000;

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
    RunOutcome own = callWatched(recorded::runUnchanged);
    if (showsBug.test(own)) {
      return new Result(Answer.BAD, "its scenario breaks " + rule);
    }
    ScenarioVariants variants = new ScenarioVariants(recorded);
    int variantCount = 0;
    int passedCount = 0;
    long work = 0;
    while (variantCount < (work < WORK_BUDGET ? MAX_VARIANT_COUNT : MIN_VARIANT_COUNT)) {
      Scenario variant = callWatched(variants::drawVariant);
      RunOutcome outcome = callWatched(() -> recorded.runScenario(variant));
      variantCount++;
      if (showsBug.test(outcome)) {
        return new Result(
            Answer.BAD, "variant " + variantCount + " of its scenario breaks " + rule);
      }
      passedCount += outcome.verdict() == Verdict.PASS ? 1 : 0;
      work += (variant.faults().size() + 1) * measureWork(variant, outcome.statistics());
    }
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

  private static long measureWork(Scenario scenario, RunStatistics statistics) {
    return statistics.getEventCount()
        + (statistics.getSavedSnapshotCount() + statistics.getRestoreCount())
            * scenario.settings().getLong(Setting.SNAPSHOT_BYTES)
            / 500;
  }

  /** Unrelated exceptions break the same rules; returns an empty string if there is none. */
  private static String findExceptionName(String message) {
    return EXCEPTION_NAME.matcher(message).results().map(MatchResult::group).findFirst().orElse("");
  }

  private static <T> T callWatched(Supplier<T> run) {
    return WatchedTask.callWatched("a run of --bisect", run);
  }
}
