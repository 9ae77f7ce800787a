/** Records which branches, handlers and storage calls of the library a run executes. */
@NullMarked
package io.crashpoint.sandbox.coverage;

import org.jspecify.annotations.NullMarked;
