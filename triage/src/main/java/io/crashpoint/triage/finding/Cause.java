package io.crashpoint.triage.finding;

import io.crashpoint.model.Rule;
import io.crashpoint.simulator.RunOutcome;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Why a run broke a rule. Violations with equal {@code signature} are one finding.
 *
 * @param signature one line that starts with the kind of cause. It names methods and file roles,
 *     but no seed, node, index or line number. Different bugs can share it
 * @param summary one sentence
 * @param repair the change that made the replay pass; empty if none was found
 * @param unsyncedRole the role of the file that lacks a sync; empty for any other cause
 * @param stacks the calls and events that the cause consists of, the most suspect first
 */
public record Cause(
    String signature, String summary, String repair, String unsyncedRole, List<Stack> stacks) {
  /** The kind of a cause that starts with a failed call. */
  public static final String MISHANDLED_ERROR = "mishandled-error";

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
        outcome.statistics().getEventCount());
  }

  public Cause withUnsyncedRole(String role) {
    return new Cause(signature, summary, repair, role, stacks);
  }

  public String id() {
    return FindingId.hashSignature(signature);
  }

  /** Returns whether a change of a crash or of an I/O error repairs it. */
  public boolean isStorageCause() {
    return Arrays.stream(Rule.values()).noneMatch(rule -> signature.startsWith(rule.getId()));
  }

  public boolean needsIoError() {
    return signature.startsWith(MISHANDLED_ERROR);
  }
}
