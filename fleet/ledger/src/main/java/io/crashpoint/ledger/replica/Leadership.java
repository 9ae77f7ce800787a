package io.crashpoint.ledger.replica;

import java.util.concurrent.CompletableFuture;

/**
 * A period in which a replica knows the same leader.
 *
 * @param leaderId the leader's member id, or -1 if none is known
 * @param end completes when the leader or the term changes
 */
public record Leadership(int leaderId, CompletableFuture<Void> end) {}
