/** Calls a workload's state, and compares what it observes with a replay. It knows no cluster. */
@NullMarked
package io.crashpoint.simulator.application;

import org.jspecify.annotations.NullMarked;
