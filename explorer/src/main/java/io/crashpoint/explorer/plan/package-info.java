/** Plans a campaign in deterministic rounds, and tallies their results. */
@NullMarked
package io.crashpoint.explorer.plan;

import org.jspecify.annotations.NullMarked;
