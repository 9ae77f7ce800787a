/** Runs the Raft library on real threads, and connects its nodes over TCP or TLS. */
@NullMarked
package io.crashpoint.transport;

import org.jspecify.annotations.NullMarked;
