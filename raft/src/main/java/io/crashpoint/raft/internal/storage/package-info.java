/**
 * A node's files: the hard state, the write-ahead log and the snapshots. Nothing is assumed durable
 * before its sync, nor a name before the sync of its directory. Callbacks run on a storage
 * executor.
 */
@NullMarked
package io.crashpoint.raft.internal.storage;

import org.jspecify.annotations.NullMarked;
