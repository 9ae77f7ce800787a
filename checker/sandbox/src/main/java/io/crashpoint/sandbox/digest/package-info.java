/** Message digests that give the JDK's results, but do not repeat its work on equal bytes. */
@NullMarked
package io.crashpoint.sandbox.digest;

import org.jspecify.annotations.NullMarked;
