/** The entries that a node holds, in memory or only in segment files. */
@NullMarked
package io.crashpoint.raft.internal.log;

import org.jspecify.annotations.NullMarked;
