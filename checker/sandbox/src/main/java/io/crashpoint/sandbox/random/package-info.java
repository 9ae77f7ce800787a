/** Replaces the JDK's random sources with that of the running node. */
@NullMarked
package io.crashpoint.sandbox.random;

import org.jspecify.annotations.NullMarked;
