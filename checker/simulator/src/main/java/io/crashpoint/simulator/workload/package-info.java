/** The clients of a run. */
@NullMarked
package io.crashpoint.simulator.workload;

import org.jspecify.annotations.NullMarked;
