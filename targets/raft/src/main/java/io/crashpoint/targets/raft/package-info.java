/**
 * The adapter of the Raft library. It uses only the library's public API. Where the library and the
 * trace have a type of the same name, the trace's is written in full.
 */
@NullMarked
package io.crashpoint.targets.raft;

import org.jspecify.annotations.NullMarked;
