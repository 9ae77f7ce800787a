/** Replaces the JDK's management beans and its platform MBeanServer. */
@NullMarked
package io.crashpoint.sandbox.management;

import org.jspecify.annotations.NullMarked;
