/** The values that planning and execution exchange: a campaign, its tasks and their results. */
@NullMarked
package io.crashpoint.explorer;

import org.jspecify.annotations.NullMarked;
