/**
 * The parts of a node and of its environment that not every adapter uses. {@link
 * io.crashpoint.target.TargetNode} and {@link io.crashpoint.target.NodeEnvironment} inherit them,
 * so an adapter overrides or calls only the methods that it needs.
 */
@NullMarked
package io.crashpoint.target.optional;

import org.jspecify.annotations.NullMarked;
