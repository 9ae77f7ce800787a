package io.crashpoint.cli;

import io.crashpoint.model.Verdict;

/** The exit statuses of every subcommand. */
final class ExitStatus {
  static final int PASS = 0;
  static final int VIOLATION = 1;
  static final int BAD_INPUT = 2;
  static final int UNDECIDED = 3;

  /**
   * No violation counts, but the result is no pass: findings are muted or pre-existing, or events
   * are missing.
   */
  static final int QUALIFIED_PASS = 4;

  /** Only the launcher sees it: see {@link JvmRestart}. */
  static final int RESTART = 75;

  /** Tells git bisect to skip the commit. It reads 2 and 3 as bad. */
  static final int BISECT_SKIP = 125;

  /** Tells git bisect to abort, since bad usage would give every commit the same answer. */
  static final int BISECT_ABORT = 128;

  private ExitStatus() {}

  static int convertVerdict(Verdict verdict) {
    return switch (verdict) {
      case PASS -> PASS;
      case VIOLATION -> VIOLATION;
      case INCONCLUSIVE, ERROR -> UNDECIDED;
      case KNOWN_VIOLATIONS, PARTIAL_PASS -> QUALIFIED_PASS;
    };
  }
}
