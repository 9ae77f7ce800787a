package io.crashpoint.model.state;

import org.jspecify.annotations.Nullable;

/**
 * A missing event, and the tip of the log before it.
 *
 * @param leadership the term that the node led before it, if no later term had arrived
 */
public record SingleGap(long sequence, Entry tip, @Nullable Term leadership) {}
