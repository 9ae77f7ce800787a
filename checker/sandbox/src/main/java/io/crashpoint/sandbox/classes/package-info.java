/** Describes the class files of a target, without loading them. */
@NullMarked
package io.crashpoint.sandbox.classes;

import org.jspecify.annotations.NullMarked;
