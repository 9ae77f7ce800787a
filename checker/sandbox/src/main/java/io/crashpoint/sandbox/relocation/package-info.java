/** Derives a target's own copies of JDK classes from the class files of Java 17. */
@NullMarked
package io.crashpoint.sandbox.relocation;

import org.jspecify.annotations.NullMarked;
