package io.crashpoint.task;

import org.jspecify.annotations.Nullable;

/**
 * One finding of a {@link CampaignProgress}.
 *
 * @param severity its label, such as {@code safety}
 * @param confirmed whether it is shrunk and has replayed in another process
 * @param replayCommand null unless a terminal should announce it before the report
 */
public record FindingProgress(
    String id,
    String severity,
    String message,
    String seed,
    long runCount,
    boolean muted,
    boolean confirmed,
    @Nullable String replayCommand) {
  /** Creates a finding that is not announced. */
  public FindingProgress(
      String id,
      String severity,
      String message,
      String seed,
      long runCount,
      boolean muted,
      boolean confirmed) {
    this(id, severity, message, seed, runCount, muted, confirmed, null);
  }
}
