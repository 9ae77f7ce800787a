/** Passes the events of a run to the validator, the digest, the statistics and a listener. */
@NullMarked
package io.crashpoint.simulator.recording;

import org.jspecify.annotations.NullMarked;
