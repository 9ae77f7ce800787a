/** Connects emulated native stores to the running process. */
@NullMarked
package io.crashpoint.sandbox.stores;

import org.jspecify.annotations.NullMarked;
