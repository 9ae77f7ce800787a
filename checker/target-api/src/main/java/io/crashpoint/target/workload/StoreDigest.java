package io.crashpoint.target.workload;

/**
 * One store of a state whose stores become durable separately.
 *
 * @param appliedIndex the index of the last command that the store includes, or 0. It is below the
 *     state's applied index only if the commands in between did not change the store
 * @param digest a hash of the store's content, without its applied index
 */
public record StoreDigest(long appliedIndex, long digest) {}
