/** Counts the iterations of loops, and lets them report their local variables. */
@NullMarked
package io.crashpoint.sandbox.rewriting.loops;

import org.jspecify.annotations.NullMarked;
