/**
 * A simulated disk behind {@code java.nio.file} that reports each storage call and computes what a
 * crash can leave. A {@code SimulatedDisk} is captured as a {@code DiskState}; a model and a loss
 * turn the state into a {@code DiskImage}, from which the next disk starts. A disk, its states and
 * its images belong to one thread.
 */
@NullMarked
package io.crashpoint.disk.device;

import org.jspecify.annotations.NullMarked;
