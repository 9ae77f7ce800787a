/** The machines of a run, with their disks, crashes and restarts. */
@NullMarked
package io.crashpoint.simulator.cluster;

import org.jspecify.annotations.NullMarked;
