/** One Raft node on real threads and files, with its trace recorder. */
@NullMarked
package io.crashpoint.server.node;

import org.jspecify.annotations.NullMarked;
