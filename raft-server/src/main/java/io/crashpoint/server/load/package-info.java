/** A load client, which records a history from its HTTP requests and responses. */
@NullMarked
package io.crashpoint.server.load;

import org.jspecify.annotations.NullMarked;
