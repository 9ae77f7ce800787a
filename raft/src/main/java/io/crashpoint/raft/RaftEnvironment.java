package io.crashpoint.raft;

import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Everything that a node takes from its host; it has no threads, clock or randomness of its own.
 * Each executor must run its tasks one at a time in submission order, never inside {@code execute},
 * and must accept tasks until the future of {@link RaftNode#stopNode} completes.
 *
 * @param protocolExecutor handles messages, requests and timers; never blocks
 * @param logExecutor writes the log and the hard state, and runs recovery
 * @param snapshotExecutor writes, reads and deletes snapshot files
 * @param applyExecutor calls the state machine
 * @param clockMillis a monotonic clock; it affects availability only, never safety
 * @param random draws election timeouts, terms and storage ids; must be seeded differently at each
 *     start
 * @param transport sends messages to peers
 */
public record RaftEnvironment(
    ProtocolExecutor protocolExecutor,
    Executor logExecutor,
    Executor snapshotExecutor,
    Executor applyExecutor,
    LongSupplier clockMillis,
    Random random,
    Transport transport) {}
