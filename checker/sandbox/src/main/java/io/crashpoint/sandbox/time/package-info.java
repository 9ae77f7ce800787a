/** Replaces the JDK's clocks with that of the running node. */
@NullMarked
package io.crashpoint.sandbox.time;

import org.jspecify.annotations.NullMarked;
