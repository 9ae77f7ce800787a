package io.crashpoint.task;

/**
 * One finding of a {@link CampaignProgress}.
 *
 * @param severity its label, such as {@code safety}
 * @param confirmed whether it is shrunk and has replayed in another process
 */
public record FindingProgress(
    String id,
    String severity,
    String message,
    String seed,
    long runCount,
    boolean muted,
    boolean confirmed) {}
