/** The build and the settings that each node runs, and the messages between two builds. */
@NullMarked
package io.crashpoint.simulator.deployment;

import org.jspecify.annotations.NullMarked;
