/**
 * The public API of the Raft library. Start at {@link io.crashpoint.raft.RaftNode}. Commands,
 * queries and results are copied, so the caller and the state machine may reuse their arrays. The
 * arrays within a message or a listener's argument are shared and must not be modified.
 */
@NullMarked
package io.crashpoint.raft;

import org.jspecify.annotations.NullMarked;
