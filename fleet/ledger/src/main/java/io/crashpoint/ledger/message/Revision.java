package io.crashpoint.ledger.message;

import org.jspecify.annotations.Nullable;

/**
 * A point in a campaign's history, which only a ledger that was restored from an older copy lacks.
 *
 * @param number counts the outcomes and merges
 * @param lastResult the newest stored result, or null if there is none. A restored ledger can reach
 *     {@code number} again, but with other results
 */
public record Revision(long number, @Nullable StoredResult lastResult) {
  /** A task, and the worker process that delivered its result. */
  public record StoredResult(long taskId, String workerId) {}
}
