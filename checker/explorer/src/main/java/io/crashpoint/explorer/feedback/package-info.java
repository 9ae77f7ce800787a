/** Observes what a run reaches, for its scaling and for the report of library coverage. */
@NullMarked
package io.crashpoint.explorer.feedback;

import org.jspecify.annotations.NullMarked;
