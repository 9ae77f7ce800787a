package io.crashpoint.explorer.finding;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.model.Rule;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.trace.Digests;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Why a run broke a rule. Violations with equal {@code id} are one finding.
 *
 * @param key the text of its {@link FindingId#getSignature signature}; it names methods and file
 *     roles, but no seed, node, index or line number
 * @param context a hash of the circumstances that {@code key} leaves out. One bug has several
 *     contexts, and a second bug with the same key usually has others
 * @param summary one sentence
 * @param repair the change that made the replay pass; empty if none was found
 * @param unsyncedRole the role of the file that lacks a sync; empty for any other cause
 * @param stacks the calls and events that the cause consists of, the most suspect first
 */
public record Cause(
    String id,
    String key,
    long context,
    String summary,
    String repair,
    String unsyncedRole,
    List<Stack> stacks) {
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
        id,
        context,
        FindingId.compute(outcome),
        Objects.requireNonNull(outcome.violation()),
        seed,
        outcome.traceDigest(),
        outcome.statistics().getEventCount());
  }

  public Cause withUnsyncedRole(String role) {
    return new Cause(id, key, context, summary, repair, role, stacks);
  }

  /** Returns this cause with the first of {@code inheritedIds} that has its signature, if any. */
  public Cause inheritId(List<String> inheritedIds) {
    String inherited = inheritedIds.stream().filter(this::hasSignatureOf).findFirst().orElse(id);
    return new Cause(inherited, key, context, summary, repair, unsyncedRole, stacks);
  }

  public boolean hasSignatureOf(String findingId) {
    return FindingId.getSignature(id).equals(FindingId.getSignature(findingId));
  }

  /** Returns whether a change of a crash or of an I/O error repairs it. */
  public boolean isStorageCause() {
    return Arrays.stream(Rule.values()).noneMatch(rule -> id.startsWith(rule.getId()));
  }

  public boolean needsIoError() {
    return id.startsWith(MISHANDLED_ERROR);
  }

  /** Returns a cause whose id starts with {@code kind}, and ends with {@code codeHash}. */
  public static Cause create(
      String kind,
      String key,
      long codeHash,
      long context,
      String summary,
      String repair,
      List<Stack> stacks) {
    long hash = key.chars().asLongStream().reduce(0, Digests::combine);
    return new Cause(
        FindingId.formatCauseId(kind, hash, codeHash), key, context, summary, repair, "", stacks);
  }
}
