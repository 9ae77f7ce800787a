/** Reduces a violating run to a small scenario that shows the same finding. */
@NullMarked
package io.crashpoint.triage.shrink;

import org.jspecify.annotations.NullMarked;
