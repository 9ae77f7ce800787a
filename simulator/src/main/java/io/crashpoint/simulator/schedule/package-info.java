/**
 * Schedules: the compact description of a run, its printable seed, and its expansion into a
 * scenario.
 */
@NullMarked
package io.crashpoint.simulator.schedule;

import org.jspecify.annotations.NullMarked;
