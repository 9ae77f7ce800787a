/** What a run does: steps and faults, and the table of their names, types and defaults. */
@NullMarked
package io.crashpoint.scenario.step;

import org.jspecify.annotations.NullMarked;
