package io.crashpoint.model.claim;

import io.crashpoint.model.Violation;
import org.jspecify.annotations.Nullable;

/**
 * A leader's commit of an earlier term's entry, for which no quorum of its own term and no commit
 * of an earlier leader was observed.
 *
 * @param violation what holds if no message can have told the leader of a commit of {@code index};
 *     null if a gap of the leader may hide such a message or a quorum
 */
public record UnverifiedCommit(
    int node, int incarnation, long sequence, long index, @Nullable Violation violation) {}
