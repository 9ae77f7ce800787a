/** Schedules, the compact description of a run, and their printable seeds. */
@NullMarked
package io.crashpoint.scenario.seed;

import org.jspecify.annotations.NullMarked;
