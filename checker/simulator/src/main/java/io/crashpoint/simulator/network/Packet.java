package io.crashpoint.simulator.network;

import io.crashpoint.trace.Message;

/** A message in transit between two replicas of one consensus group. */
public record Packet(
    long id, int groupId, int sender, int receiver, Object payload, Message message) {
  /** Returns whether the payload may hold entries or a part of a snapshot. */
  public boolean mayCarryStoredData() {
    return message.kind() == Message.Kind.APPEND_REQUEST
        || message.kind() == Message.Kind.SNAPSHOT_CHUNK
        || message.kind() == Message.Kind.OTHER;
  }
}
