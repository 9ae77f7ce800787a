/** Makes hash codes and the iteration order of hashed collections repeat in every JVM. */
@NullMarked
package io.crashpoint.sandbox.ordering;

import org.jspecify.annotations.NullMarked;
