/** Rewrites the class files of a target so that they call the replacements of JDK methods. */
@NullMarked
package io.crashpoint.sandbox.rewriting;

import org.jspecify.annotations.NullMarked;
