/** Reruns a scenario to collect what explains its violation. */
@NullMarked
package io.crashpoint.report.evidence;

import org.jspecify.annotations.NullMarked;
