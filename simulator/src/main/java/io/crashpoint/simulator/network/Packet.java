package io.crashpoint.simulator.network;

import io.crashpoint.trace.Message;

/** A message in transit. */
public record Packet(long id, int sender, int receiver, Object payload, Message message) {}
