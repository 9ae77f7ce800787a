/**
 * The public API of the Raft library. Start at {@link io.crashpoint.raft.RaftNode}. Byte arrays
 * passed to or from this API are shared, not copied: neither side may modify them afterwards.
 */
@NullMarked
package io.crashpoint.raft;

import org.jspecify.annotations.NullMarked;
