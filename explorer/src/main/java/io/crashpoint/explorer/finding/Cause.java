package io.crashpoint.explorer.finding;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.trace.Digests;
import java.util.List;
import java.util.Objects;

/**
 * Why a run broke a rule. Violations with equal {@code id} are one finding.
 *
 * @param key the text of its {@link FindingId#getSignature signature}; it names methods and file
 *     roles, but no seed, node, index or line number
 * @param summary one sentence
 * @param repair the change that made the replay pass; empty if none was found
 * @param unsyncedRole the role of the file that lacks a sync; empty for any other cause
 * @param stacks the calls and events that the cause consists of, the most suspect first
 */
public record Cause(
    String id, String key, String summary, String repair, String unsyncedRole, List<Stack> stacks) {
  /** The kind of a cause that starts with a failed call. */
  public static final String MISHANDLED_ERROR = "mishandled-error";

  /**
   * The library code that made a call or an event.
   *
   * @param weight how suspect its innermost frame is, at most 1
   * @param eventIndex the number of events of the run before it
   * @param frames innermost first
   */
  public record Stack(String label, double weight, long eventIndex, List<CodeLocation> frames) {}

  /** Returns this cause as the violating run of {@code seed} shows it. */
  public RunFinding createFinding(String seed, RunOutcome outcome) {
    return new RunFinding(
        id,
        FindingId.compute(outcome),
        Objects.requireNonNull(outcome.violation()),
        seed,
        outcome.traceDigest(),
        outcome.statistics().getEventCount());
  }

  public Cause withUnsyncedRole(String role) {
    return new Cause(id, key, summary, repair, role, stacks);
  }

  public boolean needsIoError() {
    return id.startsWith(MISHANDLED_ERROR);
  }

  /** Returns a cause whose id starts with {@code kind}, and ends with {@code codeHash}. */
  public static Cause create(
      String kind, String key, long codeHash, String summary, String repair, List<Stack> stacks) {
    long hash = key.chars().asLongStream().reduce(0, Digests::combine);
    return new Cause(
        FindingId.formatCauseId(kind, hash, codeHash), key, summary, repair, "", stacks);
  }
}
