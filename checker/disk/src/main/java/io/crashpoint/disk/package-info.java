/** The values that describe storage calls, I/O faults, disk models and losses. */
@NullMarked
package io.crashpoint.disk;

import org.jspecify.annotations.NullMarked;
