/** Task scheduling and binary encoding shared by the protocol and the storage. Not public API. */
@NullMarked
package io.crashpoint.raft.internal;

import org.jspecify.annotations.NullMarked;
