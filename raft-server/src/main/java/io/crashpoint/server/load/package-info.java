/**
 * A load client and a linearizability checker. They see only HTTP requests and responses, and share
 * no code with the protocol model.
 */
@NullMarked
package io.crashpoint.server.load;

import org.jspecify.annotations.NullMarked;
