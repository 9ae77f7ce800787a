/** The mutable side of a running disk: system calls on inodes, and what they observed. */
@NullMarked
package io.crashpoint.disk.internal.live;

import org.jspecify.annotations.NullMarked;
