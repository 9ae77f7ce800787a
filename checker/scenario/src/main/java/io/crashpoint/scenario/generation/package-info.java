/** Expands a schedule into a scenario, from step templates. */
@NullMarked
package io.crashpoint.scenario.generation;

import org.jspecify.annotations.NullMarked;
