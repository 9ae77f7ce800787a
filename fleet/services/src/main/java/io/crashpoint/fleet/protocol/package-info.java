/** The messages between coordinators and their clients, and the HTTP client that sends them. */
@NullMarked
package io.crashpoint.fleet.protocol;

import org.jspecify.annotations.NullMarked;
