/** The HTTP API. */
@NullMarked
package io.crashpoint.server.http;

import org.jspecify.annotations.NullMarked;
