/** Observers of a node's storage calls and files. */
@NullMarked
package io.crashpoint.simulator.storage;

import org.jspecify.annotations.NullMarked;
