/** Captures crash points, and runs the recovery of one node on their disks. */
@NullMarked
package io.crashpoint.triage.probe;

import org.jspecify.annotations.NullMarked;
