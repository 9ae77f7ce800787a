/**
 * A build step that generates the lambda classes and record methods of the installed checker. A JVM
 * would otherwise link each at its first use, and its first compiler optimizes neither
 * (journal/cold-jvm.md).
 */
@NullMarked
package io.crashpoint.desugar;

import org.jspecify.annotations.NullMarked;
