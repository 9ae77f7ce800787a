/**
 * Maps {@code java.nio.file} onto the system calls of a simulated volume, as the JDK does on Linux.
 */
@NullMarked
package io.crashpoint.disk.internal.nio;

import org.jspecify.annotations.NullMarked;
