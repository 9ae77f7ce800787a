package io.crashpoint.model;

/**
 * How much of one node a trace shows.
 *
 * @param eventCount 0 for a node that only appears in other nodes' events
 * @param missingEventCount the sequence numbers that were skipped
 * @param lostTailCount the incarnations, other than the last, whose end was not recorded
 * @param recoveryCount the recoveries after a restart that were checked against the node's promises
 */
public record NodeCoverage(
    int node,
    long eventCount,
    long missingEventCount,
    int lostTailCount,
    int restartCount,
    int recoveryCount) {}
