/** Redirects {@code java.io}, the default file system and mapped files to the simulated disk. */
@NullMarked
package io.crashpoint.sandbox.files;

import org.jspecify.annotations.NullMarked;
