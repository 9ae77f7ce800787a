package io.crashpoint.simulator.engine;

import io.crashpoint.trace.Message;

/** A message in transit. */
record Packet(long id, int sender, int receiver, Object payload, Message message) {}
