package io.crashpoint.model;

import io.crashpoint.trace.Configuration;

/**
 * The model's view of a running node.
 *
 * @param configurationIndex the index of the newest configuration entry; 0 for none
 * @param diverged whether the log is neither a prefix nor an extension of the saved history
 * @param truncationPending whether the log was truncated and no durability notice has followed
 */
public record NodeView(
    long term,
    int votedFor,
    boolean leader,
    long lastIndex,
    long lastTerm,
    long durableIndex,
    long acknowledgedIndex,
    long commitIndex,
    long snapshotIndex,
    Configuration configuration,
    long configurationIndex,
    boolean diverged,
    boolean installing,
    boolean truncationPending) {}
