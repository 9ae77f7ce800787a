/**
 * The adapter of MicroRaft 0.7 and 0.9. Its store calls are the crash points. Where the library and
 * the trace have a type of the same name, the trace's is written in full.
 */
@NullMarked
package io.crashpoint.targets.microraft;

import org.jspecify.annotations.NullMarked;
