/** One process of the library: its environment, executors, clock and failures. */
@NullMarked
package io.crashpoint.simulator.node;

import org.jspecify.annotations.NullMarked;
