/** Starts a whole fleet on one machine. */
@NullMarked
package io.crashpoint.fleet;

import org.jspecify.annotations.NullMarked;
