/** Replaces the JDK's management beans, its platform MBeanServer and its other registries. */
@NullMarked
package io.crashpoint.sandbox.management;

import org.jspecify.annotations.NullMarked;
