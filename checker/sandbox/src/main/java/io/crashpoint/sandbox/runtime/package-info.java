/**
 * The state that rewritten code runs against: the current task, its loop budget and its escapes.
 */
@NullMarked
package io.crashpoint.sandbox.runtime;

import org.jspecify.annotations.NullMarked;
