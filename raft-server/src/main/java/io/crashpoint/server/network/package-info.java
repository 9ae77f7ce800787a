/** A node's TCP port, and the authenticated transport between peers. */
@NullMarked
package io.crashpoint.server.network;

import org.jspecify.annotations.NullMarked;
