/**
 * Schedules: the compact description of a run, its printable seed, and its expansion into a
 * scenario.
 */
@NullMarked
package io.crashpoint.scenario.generation;

import org.jspecify.annotations.NullMarked;
