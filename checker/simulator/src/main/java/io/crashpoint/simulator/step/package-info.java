/** Executes the steps of a scenario. */
@NullMarked
package io.crashpoint.simulator.step;

import org.jspecify.annotations.NullMarked;
