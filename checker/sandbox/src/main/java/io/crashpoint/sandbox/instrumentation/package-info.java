/** Class visitors that need neither the policy nor any class other than the visited one. */
@NullMarked
package io.crashpoint.sandbox.instrumentation;

import org.jspecify.annotations.NullMarked;
