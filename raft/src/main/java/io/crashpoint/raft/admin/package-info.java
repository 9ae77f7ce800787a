/** Public API: backups, restores, and edits of the directory of a stopped node. */
@NullMarked
package io.crashpoint.raft.admin;

import org.jspecify.annotations.NullMarked;
