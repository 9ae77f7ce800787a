package io.crashpoint.raft;

import java.nio.file.Path;
import java.util.UUID;

/**
 * The history in the directory of a stopped node.
 *
 * @param lastIndex the last intact entry, committed or not
 * @param commitIndex the last entry that the directory proves committed; later ones may be too
 * @param missingEntryCount the entries after {@code lastIndex} that the node had synced. It is 0
 *     unless the log is damaged, or the files were copied while the node ran. It is also 0 if
 *     damage hides the number, which an export reports as a loss
 */
public record DirectorySummary(
    Path directory,
    UUID clusterId,
    long lastIndex,
    long lastTerm,
    long commitIndex,
    long commitTerm,
    long missingEntryCount) {}
