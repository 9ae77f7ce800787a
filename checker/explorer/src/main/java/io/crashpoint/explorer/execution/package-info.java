/** Executes planned runs in this process. */
@NullMarked
package io.crashpoint.explorer.execution;

import org.jspecify.annotations.NullMarked;
