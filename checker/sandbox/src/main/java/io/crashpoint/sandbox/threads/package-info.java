/** Runs the threads of one node, one at a time and in virtual time. */
@NullMarked
package io.crashpoint.sandbox.threads;

import org.jspecify.annotations.NullMarked;
