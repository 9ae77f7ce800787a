/**
 * The replacements for JDK methods and classes that rewritten code calls. Outside a simulated task
 * they use the real clock and file system.
 */
@NullMarked
package io.crashpoint.sandbox.runtime;

import org.jspecify.annotations.NullMarked;
