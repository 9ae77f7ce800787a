/**
 * Runs a library's recovery alone on the disk of a crash point, and confirms the violations that it
 * shows.
 */
@NullMarked
package io.crashpoint.explorer.probe;

import org.jspecify.annotations.NullMarked;
