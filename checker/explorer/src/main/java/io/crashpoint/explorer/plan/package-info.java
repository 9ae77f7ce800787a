/** Divides a search into tasks, plans the runs of each, and merges their summaries. */
@NullMarked
package io.crashpoint.explorer.plan;

import org.jspecify.annotations.NullMarked;
