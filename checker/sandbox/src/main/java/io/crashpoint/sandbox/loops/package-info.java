/** Decides whether a long loop ends, repeats its state, or does neither within its budget. */
@NullMarked
package io.crashpoint.sandbox.loops;

import org.jspecify.annotations.NullMarked;
