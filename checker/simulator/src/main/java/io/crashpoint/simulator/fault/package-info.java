/** Crash points, and the choice of those at which a fault is injected. */
@NullMarked
package io.crashpoint.simulator.fault;

import org.jspecify.annotations.NullMarked;
