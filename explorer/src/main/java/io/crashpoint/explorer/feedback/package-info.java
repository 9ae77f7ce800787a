/** Observes what a run reaches, for mutation and for the report of library coverage. */
@NullMarked
package io.crashpoint.explorer.feedback;

import org.jspecify.annotations.NullMarked;
