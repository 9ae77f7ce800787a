/** The progress that a cluster must make once faults stop. */
@NullMarked
package io.crashpoint.simulator.liveness;

import org.jspecify.annotations.NullMarked;
