/** The adapter of {@code crashpoint server}, which sees only its files and its HTTP API. */
@NullMarked
package io.crashpoint.targets.raftserver;

import org.jspecify.annotations.NullMarked;
