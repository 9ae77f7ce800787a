/** The interfaces between the checker and the adapter of a consensus library. */
@NullMarked
package io.crashpoint.target;

import org.jspecify.annotations.NullMarked;
