/**
 * The worker: leases tasks, runs them in a child JVM, and keeps results until they are
 * acknowledged.
 */
@NullMarked
package io.crashpoint.fleet.worker;

import org.jspecify.annotations.NullMarked;
