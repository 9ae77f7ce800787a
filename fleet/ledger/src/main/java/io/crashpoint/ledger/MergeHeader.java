package io.crashpoint.ledger;

/**
 * The input of a merge's task. It fixes what the merge reads, so every attempt reads the same.
 *
 * @param endSequence the merge reads the waiting outcomes before this one
 */
record MergeHeader(
    long endSequence,
    boolean searchEnded,
    boolean drained,
    long elapsedMillis,
    long retriedTaskCount,
    long cpuMillis,
    long searchCpuMillis) {}
