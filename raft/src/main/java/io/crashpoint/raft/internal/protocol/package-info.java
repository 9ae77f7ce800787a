/**
 * The Raft protocol. It makes no storage call itself, and its state is confined to the protocol
 * executor. Section numbers refer to Ongaro's dissertation, "Consensus: Bridging Theory and
 * Practice".
 */
@NullMarked
package io.crashpoint.raft.internal.protocol;

import org.jspecify.annotations.NullMarked;
