/**
 * Loads a target in a class loader of its own, and rewrites its classes so that they use the
 * simulated clock, random source and file system.
 */
@NullMarked
package io.crashpoint.sandbox;

import org.jspecify.annotations.NullMarked;
