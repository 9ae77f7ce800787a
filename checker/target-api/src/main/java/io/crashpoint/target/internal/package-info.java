/**
 * What the API classes and the checker share. Adapters do not use it, and any release may change
 * it.
 */
@NullMarked
package io.crashpoint.target.internal;

import org.jspecify.annotations.NullMarked;
