package io.crashpoint.raft;

import java.util.UUID;

/**
 * What a backup holds.
 *
 * @param clusterId the cluster from which it was taken
 * @param lastIndex the last entry whose effect it contains
 * @param lastTerm the term of that entry
 */
public record BackupSummary(UUID clusterId, long lastIndex, long lastTerm) {}
