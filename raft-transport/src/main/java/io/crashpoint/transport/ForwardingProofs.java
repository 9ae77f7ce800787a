package io.crashpoint.transport;

/**
 * The secrets of the HTTP exchanges that a node forwards to one peer. Both derive from its peer
 * connection and expire with it, so a process that takes over the peer's address can neither reuse
 * the first nor produce the second.
 */
public record ForwardingProofs(String requestProof, String responseProof) {}
