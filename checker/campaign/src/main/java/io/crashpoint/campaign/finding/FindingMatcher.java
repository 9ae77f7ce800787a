package io.crashpoint.campaign.finding;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.FindingId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a run on one build says about a finding of another build. A refactoring changes the
 * names in a signature, so another id alone never means another bug. See
 * journal/matching-findings.md.
 */
public final class FindingMatcher {
  /** What a run says about the finding. Of a run's causes, the first constant that applies wins. */
  public enum Match {
    /** The run shows the finding's bug, possibly with another signature. */
    SAME,
    /** The run is undecided, or its violation may be the finding's bug. It is never a pass. */
    UNKNOWN,
    /** The run ends at another bug. */
    UNRELATED,
    /** The run breaks no rule, but has missed a fault or a step. */
    INCOMPLETE,
    PASSED
  }

  private final Build build;
  private final Map<String, String> header;
  private final ParsedSignature expected;
  private final Set<String> otherIds;
  private final Scenario scenario;
  private final @Nullable ScriptExpectation script;
  private @Nullable Set<String> fileRoles;

  /**
   * Matches the runs of {@code build} with the finding of the file {@code finding}.
   *
   * @param otherIds the findings that are known to differ from it
   */
  public FindingMatcher(Build build, CampaignConfig finding, Set<String> otherIds) {
    this.build = build;
    this.otherIds = otherIds;
    header = finding.finding();
    expected = ParsedSignature.parseSignature(header.getOrDefault("signature", ""));
    scenario = build.createScenario(finding);
    script = ScriptExpectation.readExpectation(finding).orElse(null);
  }

  /** {@code causes} are those of the violation of {@code outcome}; none without a violation. */
  public Match matchRun(RunOutcome outcome, List<Cause> causes) {
    Violation violation = outcome.violation();
    if (violation == null) {
      if (outcome.verdict() == Verdict.PASS) {
        return Match.PASSED;
      }
      return outcome.statistics().isScenarioIncomplete() ? Match.INCOMPLETE : Match.UNKNOWN;
    }
    // A renamed method changes the signature, but not the trace. A causal call has no such name.
    return RunResult.formatDigest(outcome.traceDigest()).equals(header.get("trace_digest"))
            && hasRule(violation)
            && expected.causalCall().isEmpty()
        ? Match.SAME
        : Collections.min(causes.stream().map(cause -> matchCause(violation, cause)).toList());
  }

  /** Returns a phrase such as "cannot-restart by a write of log/N.log". */
  String describeFinding() {
    return header.get("rule")
        + (expected.causalCall().isEmpty() ? "" : " by a " + expected.formatCausalCall());
  }

  /** Returns false for a hand-written file or one of an early release. Its rule is compared. */
  boolean hasSignature() {
    return header.containsKey("signature")
        && (!header.containsKey("id") || FindingId.isSignatureId(header.get("id")));
  }

  Match matchCause(Violation violation, Cause cause) {
    if (script != null) {
      // A script records only a part of a message, which a library or a release may reword.
      return script.isMetBy(violation) ? Match.SAME : Match.UNKNOWN;
    }
    if (hasSignature()
        ? cause.signature().equals(header.get("signature"))
        : cause.id().equals(header.get("id"))) {
      return Match.SAME;
    }
    if (otherIds.contains(cause.id())) {
      return Match.UNRELATED;
    }
    Match match = matchSignature(violation, cause);
    String recorded = header.getOrDefault("signature", "");
    return match == Match.UNRELATED
            && (mayBeSameError(recorded, cause.signature(), violation)
                || mayBeSameError(cause.signature(), recorded, violation))
        ? Match.UNKNOWN
        : match;
  }

  /**
   * A run's timing decides whether a trial can test its I/O error, so one bug shows with both a
   * {@code tested} and an {@code untested} signature. The rule that removed data breaks varies.
   */
  private boolean mayBeSameError(String tested, String untested, Violation violation) {
    if (!tested.startsWith(Cause.MISHANDLED_ERROR)
        || !untested.contains(Cause.UNTESTED_ERROR_SUFFIX)) {
      return false;
    }
    String call = ParsedSignature.parseSignature(untested).formatCausalCall();
    return hasRule(violation) || (!call.isEmpty() && tested.contains(", then " + call));
  }

  private Match matchSignature(Violation violation, Cause cause) {
    ParsedSignature actual = ParsedSignature.parseSignature(cause.signature());
    // One missing sync breaks different rules, so its signature names none.
    if (!hasRule(violation) && !actual.template().equals(expected.template())) {
      return Match.UNRELATED;
    }
    if (!expected.causalCall().isEmpty() && hasFileRole(expected.fileRoles().get(0))) {
      // Many recovery bugs lie behind one call, and differ in their exception.
      ParsedSignature symptom = ParsedSignature.parseSymptom(header.getOrDefault("signature", ""));
      boolean isSameCall = actual.hasCausalCallOf(expected);
      if (symptom.exceptions().isEmpty()) {
        return isSameCall ? Match.SAME : Match.UNRELATED;
      }
      Match match = matchNames(symptom, ParsedSignature.parseSymptom(cause.signature()), cause);
      // One recovery bug may also lie behind several calls.
      return match == Match.SAME && !isSameCall ? Match.UNKNOWN : match;
    }
    if (hasSignature()) {
      return matchNames(expected, actual, cause);
    }
    return ParsedSignature.findExceptionName(violation.message())
            .equals(ParsedSignature.findExceptionName(header.getOrDefault("message", "")))
        ? Match.SAME
        : Match.UNKNOWN;
  }

  /** A name that differs is evidence of another bug only if this build still has the old one. */
  private Match matchNames(ParsedSignature recorded, ParsedSignature actual, Cause cause) {
    List<String> otherRoles = listAbsentNames(recorded.fileRoles(), actual.fileRoles());
    List<String> otherMethods = listAbsentNames(recorded.methods(), actual.methods());
    if (!actual.template().equals(recorded.template())) {
      boolean isRenamed =
          otherMethods.stream().anyMatch(method -> !hasMethod(method))
              || otherRoles.stream().anyMatch(role -> !hasFileRole(role));
      // A reworded message leaves the methods.
      boolean isReworded =
          !recorded.exceptions().isEmpty()
              && !recorded.methods().isEmpty()
              && otherMethods.isEmpty();
      return isRenamed || isReworded ? Match.UNKNOWN : Match.UNRELATED;
    }
    List<String> otherExceptions = listAbsentNames(recorded.exceptions(), actual.exceptions());
    boolean hasOtherException =
        !otherExceptions.isEmpty()
            && (otherExceptions.stream().anyMatch(this::hasClass)
                || actual.exceptions().stream().allMatch(FindingMatcher::isJdkClass));
    if (otherRoles.stream().anyMatch(this::hasFileRole)
        || (hasOtherException && otherMethods.stream().anyMatch(this::hasMethod))) {
      return Match.UNRELATED;
    }
    // Code may have moved out of a method that remains, and a fix may have removed a method.
    return hasOtherException
            || otherMethods.stream()
                .anyMatch(method -> hasMethod(method) && !isCaller(method, cause))
        ? Match.UNKNOWN
        : Match.SAME;
  }

  private static List<String> listAbsentNames(List<String> names, List<String> otherNames) {
    return names.stream().filter(name -> !otherNames.contains(name)).toList();
  }

  boolean hasRule(Violation violation) {
    return violation.rule().getId().equals(header.get("rule"));
  }

  private boolean hasMethod(String method) {
    return build.target().getLibraryCode().hasMethod(method.replaceFirst("\\$[^.]*\\.", "."));
  }

  private boolean hasClass(String simpleName) {
    return isJdkClass(simpleName) || hasMethod(simpleName + ".<init>");
  }

  private static boolean isJdkClass(String simpleName) {
    Module module = Object.class.getModule();
    return module.getPackages().stream()
        .anyMatch(name -> Class.forName(module, name + "." + simpleName) != null);
  }

  /** An extracted method is called by the one that had its code. */
  private static boolean isCaller(String method, Cause cause) {
    return cause.stacks().stream()
        .flatMap(stack -> stack.frames().stream())
        .anyMatch(frame -> frame.formatMethod().equals(method));
  }

  /** Returns whether the finding's scenario uses a file with {@code role} on this build. */
  private boolean hasFileRole(String role) {
    if (fileRoles == null) {
      fileRoles = WatchedTask.callWatched("a run of a finding's scenario", this::collectFileRoles);
    }
    return fileRoles.contains(role);
  }

  private Set<String> collectFileRoles() {
    Set<String> roles = new HashSet<>();
    Simulation.runScenario(
        build.target(),
        scenario,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            roles.add(Signatures.normalizeRole(point.address().role()));
          }
        });
    return roles;
  }
}
