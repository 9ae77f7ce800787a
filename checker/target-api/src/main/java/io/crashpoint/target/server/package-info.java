/** The adapter of a whole server, at the lowest claim level. */
@NullMarked
package io.crashpoint.target.server;

import org.jspecify.annotations.NullMarked;
