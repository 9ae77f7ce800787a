/** The links between nodes, and their faults. */
@NullMarked
package io.crashpoint.simulator.network;

import org.jspecify.annotations.NullMarked;
