/**
 * Runs a scenario: many nodes on one thread, in virtual time, with every event checked by the
 * model.
 */
@NullMarked
package io.crashpoint.simulator.engine;

import org.jspecify.annotations.NullMarked;
