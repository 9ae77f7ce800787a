/**
 * Runs a scenario: many nodes on one thread, in virtual time, with every event checked by the
 * model.
 */
@NullMarked
package io.crashpoint.simulator;

import org.jspecify.annotations.NullMarked;
