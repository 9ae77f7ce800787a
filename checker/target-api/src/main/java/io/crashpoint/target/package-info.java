/**
 * The interfaces between the checker and the adapter of a consensus library.
 *
 * <p>An adapter implements {@link io.crashpoint.target.Target}, which declares the library and
 * starts its nodes, and {@link io.crashpoint.target.TargetNode}, which takes the messages and
 * requests of one incarnation. The checker supplies a {@link io.crashpoint.target.NodeEnvironment}
 * with the data directory, executors, clock, network and state machine. The adapter reports what
 * the library says and does to {@link io.crashpoint.target.NodeObserver}, and never corrects it.
 */
@NullMarked
package io.crashpoint.target;

import org.jspecify.annotations.NullMarked;
