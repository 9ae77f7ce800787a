/** Tests an adapter, not its library: its declarations, its claims and its determinism. */
@NullMarked
package io.crashpoint.explorer.verification;

import org.jspecify.annotations.NullMarked;
