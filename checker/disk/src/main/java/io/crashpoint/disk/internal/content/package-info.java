/** Immutable file contents: extents that point into shared, append-only pages. */
@NullMarked
package io.crashpoint.disk.internal.content;

import org.jspecify.annotations.NullMarked;
