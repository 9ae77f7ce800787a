/** What rewritten code uses in place of the JDK's threads, monitors and references. */
@NullMarked
package io.crashpoint.sandbox.concurrent;

import org.jspecify.annotations.NullMarked;
