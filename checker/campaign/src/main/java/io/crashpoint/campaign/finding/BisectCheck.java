package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides whether a build has the bug of a finding. A refactoring renames files and call sites, and
 * moves storage calls, so this compares the rule and the {@link CausalCall}, not ids, and also runs
 * {@link ScenarioVariants}.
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

  /** The storage call that is not synced, or that opens a crash window. */
  private record CausalCall(String kind, String fileRole) {
    private static final Pattern SIGNATURE_START =
        Pattern.compile(
            "(?:%s|%s after )([\\w-]+) of (\\S+?)(?:[:,]? |$)"
                .formatted(Cause.MISSING_SYNC_PREFIX, Cause.CRASH_WINDOW));

    static Optional<CausalCall> parseSignature(String signature) {
      Matcher matcher = SIGNATURE_START.matcher(signature);
      return matcher.lookingAt()
          ? Optional.of(new CausalCall(matcher.group(1), matcher.group(2)))
          : Optional.empty();
    }
  }

  private BisectCheck() {}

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
    return checkBuild(build, finding, /* runVariants= */ false).answer() == Answer.BAD;
  }

  public static Result checkBuild(Build build, CampaignConfig finding) {
    return checkBuild(build, finding, /* runVariants= */ true);
  }

  private static Result checkBuild(Build build, CampaignConfig finding, boolean runVariants) {
    String rule = readRule(finding);
    String exceptionName = findExceptionName(finding.finding().getOrDefault("message", ""));
    RecordedScenario recorded = new RecordedScenario(build, finding, "bisect");
    Scenario ownScenario = build.createScenario(finding);
    Set<String> fileRoles = new HashSet<>();
    RunOutcome own =
        WatchedTask.callWatched(
            "a run of --bisect", () -> collectFileRoles(build, ownScenario, fileRoles));
    // A build without the file's role may have the same file under another name.
    Optional<CausalCall> expectedCall =
        CausalCall.parseSignature(finding.finding().getOrDefault("signature", ""))
            .filter(call -> fileRoles.contains(call.fileRole()));
    BiPredicate<Scenario, RunOutcome> showsBug =
        (scenario, outcome) -> {
          Violation violation = outcome.violation();
          return violation != null
              && violation.rule().getId().equals(rule)
              && findExceptionName(violation.message()).equals(exceptionName)
              && (expectedCall.isEmpty()
                  || Attributor.findCauses(build.target(), scenario, outcome).stream()
                      .map(cause -> CausalCall.parseSignature(cause.signature()))
                      .anyMatch(expectedCall::equals));
        };
    String symptom =
        rule
            + expectedCall
                .map(call -> " by a " + call.kind() + " of " + call.fileRole())
                .orElse("");
    if (WatchedTask.callWatched("a run of --bisect", () -> showsBug.test(ownScenario, own))) {
      return new Result(Answer.BAD, "its scenario breaks " + symptom);
    }
    if (!runVariants) {
      return new Result(Answer.SKIP, "its scenario does not break " + symptom);
    }
    ScenarioVariants variants = new ScenarioVariants(recorded, MAX_VARIANT_COUNT);
    if (variants.runUntil(
        (schedule, outcome) -> showsBug.test(recorded.createScenario(schedule), outcome))) {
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
    String stall =
        Optional.ofNullable(own.statistics().getUndecidedStall())
            .orElse(variants.getUndecidedStall());
    if (stall != null && rule.equals(Rule.NO_PROGRESS.getId())) {
      return new Result(Answer.SKIP, stall);
    }
    String reason = RecordingCheck.findShortfall(build.id(), finding).orElse(null);
    if (reason != null) {
      return new Result(Answer.SKIP, reason);
    }
    // Another seed may elect another leader, so that many variants cannot complete their steps.
    return new Result(
        4 * passedCount >= variantCount ? Answer.GOOD : Answer.SKIP,
        "%s of %s variants of its scenario pass, and none breaks %s"
            .formatted(passedCount, variantCount, symptom));
  }

  /** Runs {@code scenario}, and adds the role of each file that it uses to {@code fileRoles}. */
  private static RunOutcome collectFileRoles(
      Build build, Scenario scenario, Set<String> fileRoles) {
    return Simulation.runScenario(
        build.target(),
        scenario,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            fileRoles.add(Signatures.normalizeRole(point.address().role()));
          }
        });
  }

  /** Unrelated exceptions break the same rules; returns an empty string if there is none. */
  private static String findExceptionName(String message) {
    return EXCEPTION_NAME.matcher(message).results().map(MatchResult::group).findFirst().orElse("");
  }
}
