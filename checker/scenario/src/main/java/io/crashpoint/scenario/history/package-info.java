/** A model of the logs of a planned history, which aims its steps. */
@NullMarked
package io.crashpoint.scenario.history;

import org.jspecify.annotations.NullMarked;
