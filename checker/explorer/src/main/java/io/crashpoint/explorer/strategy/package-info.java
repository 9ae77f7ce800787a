/** Selects the crash points and faults of one run. */
@NullMarked
package io.crashpoint.explorer.strategy;

import org.jspecify.annotations.NullMarked;
