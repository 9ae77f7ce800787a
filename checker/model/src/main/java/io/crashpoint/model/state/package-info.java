/**
 * What the model knows: the history tree that all nodes share, and the state of each node. A fact
 * that a gap in the trace may have changed is null or a bound.
 */
@NullMarked
package io.crashpoint.model.state;

import org.jspecify.annotations.NullMarked;
