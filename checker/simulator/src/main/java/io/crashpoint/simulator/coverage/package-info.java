/** Which checks a target declares, and which of those a campaign has reached. */
@NullMarked
package io.crashpoint.simulator.coverage;

import org.jspecify.annotations.NullMarked;
