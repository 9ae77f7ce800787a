/** The sub-cases of the rules, and what a run must reach before each of them can fail. */
@NullMarked
package io.crashpoint.model.coverage;

import org.jspecify.annotations.NullMarked;
