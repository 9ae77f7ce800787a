/** Reads the state of objects and buffers that the JDK does not expose. */
@NullMarked
package io.crashpoint.sandbox.memory;

import org.jspecify.annotations.NullMarked;
