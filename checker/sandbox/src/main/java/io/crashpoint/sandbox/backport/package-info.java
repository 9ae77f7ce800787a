/**
 * What {@code java.util.concurrent} has gained since Java 17. These classes never run as they are:
 * the relocation moves them into a target's copy of that package, and merges each {@code
 * NameMethods} into the class {@code Name}.
 */
@NullMarked
package io.crashpoint.sandbox.backport;

import org.jspecify.annotations.NullMarked;
