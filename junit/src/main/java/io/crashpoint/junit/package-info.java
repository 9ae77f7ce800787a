/**
 * Runs campaigns and replays findings inside a JUnit test, where a debugger can stop in the
 * library.
 */
@NullMarked
package io.crashpoint.junit;

import org.jspecify.annotations.NullMarked;
