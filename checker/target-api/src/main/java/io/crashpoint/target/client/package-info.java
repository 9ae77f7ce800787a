/** The client library of a server, as the checker calls it. */
@NullMarked
package io.crashpoint.target.client;

import org.jspecify.annotations.NullMarked;
