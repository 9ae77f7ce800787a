/**
 * The immutable state of a volume: durable names and contents, and the unsynced changes on top of
 * them. It records enough for every disk model, so the model is chosen only at a crash.
 */
@NullMarked
package io.crashpoint.disk.internal.state;

import org.jspecify.annotations.NullMarked;
