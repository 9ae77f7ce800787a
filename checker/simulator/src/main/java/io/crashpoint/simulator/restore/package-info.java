/** The operator who saves backups, and restores a cluster from them, with the target's tools. */
@NullMarked
package io.crashpoint.simulator.restore;

import org.jspecify.annotations.NullMarked;
