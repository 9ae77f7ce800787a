/** The events that describe a run of a consensus library, and their codecs. */
@NullMarked
package io.crashpoint.trace;

import org.jspecify.annotations.NullMarked;
