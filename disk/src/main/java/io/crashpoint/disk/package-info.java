/**
 * A simulated disk behind {@code java.nio.file} that reports each storage call and computes what a
 * crash can leave. A {@link io.crashpoint.disk.SimulatedDisk} is captured as a {@link
 * io.crashpoint.disk.DiskState}; a model and a loss turn the state into a {@link
 * io.crashpoint.disk.DiskImage}, from which the next disk starts. A disk, its states and its images
 * belong to one thread.
 */
@NullMarked
package io.crashpoint.disk;

import org.jspecify.annotations.NullMarked;
