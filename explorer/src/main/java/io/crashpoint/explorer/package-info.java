/** Plans a campaign in deterministic rounds, executes its runs, and tallies their results. */
@NullMarked
package io.crashpoint.explorer;

import org.jspecify.annotations.NullMarked;
