/** The settings of a run: their names, value types and defaults. */
@NullMarked
package io.crashpoint.scenario.setting;

import org.jspecify.annotations.NullMarked;
