/** Finds the causes of a violation by intervention, as a function of the build and the scenario. */
@NullMarked
package io.crashpoint.triage.attribution;

import org.jspecify.annotations.NullMarked;
