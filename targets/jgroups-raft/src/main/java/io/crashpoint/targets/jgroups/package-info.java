/**
 * The adapter of jgroups-raft, at claim level {@code MESSAGES}. The library runs unmodified with
 * its file log, on JGroups' own protocols for discovery, failure detection, retransmission and
 * views.
 */
@NullMarked
package io.crashpoint.targets.jgroups;

import org.jspecify.annotations.NullMarked;
