/**
 * Reasoning about traces with gaps: what missing events make unknown, and what the remaining events
 * still prove.
 */
@NullMarked
package io.crashpoint.model.partial;

import org.jspecify.annotations.NullMarked;
