/** Replaces the resolver of host names, and the network interfaces of the host. */
@NullMarked
package io.crashpoint.sandbox.names;

import org.jspecify.annotations.NullMarked;
