/** Checks client histories for linearizability, within a counted budget. */
@NullMarked
package io.crashpoint.model.linearizability;

import org.jspecify.annotations.NullMarked;
