/** The JDK's sockets, channels and selectors on simulated TCP, for {@code sockets=simulated}. */
@NullMarked
package io.crashpoint.sandbox.sockets;

import org.jspecify.annotations.NullMarked;
