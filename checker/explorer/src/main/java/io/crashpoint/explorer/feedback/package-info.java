/** Observes what a run reaches, for its enlargement and for the report of library coverage. */
@NullMarked
package io.crashpoint.explorer.feedback;

import org.jspecify.annotations.NullMarked;
