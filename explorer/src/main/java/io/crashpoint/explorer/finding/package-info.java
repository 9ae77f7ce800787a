/** Groups violations into findings. */
@NullMarked
package io.crashpoint.explorer.finding;

import org.jspecify.annotations.NullMarked;
