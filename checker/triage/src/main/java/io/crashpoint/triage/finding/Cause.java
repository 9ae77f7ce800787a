package io.crashpoint.triage.finding;

import io.crashpoint.model.Rule;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.simulator.RunOutcome;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Why a run broke a rule. Violations with equal {@code signature} are one finding.
 *
 * @param signature one line that starts with the kind of cause. It names methods and file roles,
 *     but no seed, node, index or line number. Different bugs can share it
 * @param title the defect and its consequence, as the title of a bug report
 * @param summary one sentence
 * @param repair the change that made the replay pass; empty if none was found
 * @param masks let any run avoid this cause, as far as this run shows; may be empty
 * @param stacks the calls and events that the cause consists of, the most suspect first
 */
public record Cause(
    String signature,
    String title,
    String summary,
    String repair,
    List<Mask> masks,
    List<Stack> stacks) {
  /** Starts the signature of a missing sync. */
  public static final String MISSING_SYNC_PREFIX = "unsynced-";

  /** Starts the signature of a crash window. */
  public static final String CRASH_WINDOW = "crash-window";

  /** Starts the signature of a mishandled I/O error. */
  public static final String MISHANDLED_ERROR = "mishandled-error";

  /** Follows the signature of a window that may need an I/O error which no trial has tested. */
  public static final String UNTESTED_ERROR_SUFFIX = ", after an I/O error";

  /** What a stack contributes to its cause. */
  public enum StackKind {
    /** A call, claim, message or exception that is part of it. */
    ACTION,
    /** What relies on an unsynced effect. */
    RELIANCE,
    /** The call that an injected error failed. */
    FAULT,
    /** A site at which the run needs a thread to be preempted. */
    PREEMPTION,
    /** An exception that only reports earlier damage. */
    DETECTION
  }

  /**
   * The library code that made a call or an event.
   *
   * @param eventIndex the number of events of the run before it
   * @param frames innermost first
   */
  public record Stack(String label, StackKind kind, long eventIndex, List<CodeLocation> frames) {}

  /** Returns this cause as the violating run of {@code seed} shows it. */
  public RunFinding createFinding(String seed, RunOutcome outcome) {
    return new RunFinding(
        id(),
        signature,
        FindingId.compute(outcome),
        Objects.requireNonNull(outcome.violation()),
        seed,
        outcome.traceDigest(),
        outcome.statistics().getEventCount(),
        masks);
  }

  /** Returns this cause as one that its scenario shows only if it starts on an earlier build. */
  public Cause withEarlierBuild() {
    return new Cause(
        signature + Signatures.EARLIER_BUILD_SUFFIX,
        title + Signatures.EARLIER_BUILD_SUFFIX,
        summary,
        repair,
        masks,
        stacks);
  }

  public boolean isMissingSync() {
    return signature.startsWith(MISSING_SYNC_PREFIX);
  }

  public String id() {
    return Signatures.computeId(signature);
  }

  /** Returns whether a change of a crash or of an I/O error repairs it. */
  public boolean isStorageCause() {
    return Arrays.stream(Rule.values()).noneMatch(rule -> signature.startsWith(rule.getId()));
  }
}
