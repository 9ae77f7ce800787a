package io.crashpoint.simulator.cluster;

import io.crashpoint.simulator.network.Packet;
import io.crashpoint.trace.NodeSet;

/**
 * Keeps the rollback of a disk detectable, because no library can handle one that is not.
 *
 * <p>A <em>response</em> is a message that an incarnation sends after it has handled one. A
 * <em>witness</em> of a node has handled a response of that node's current incarnation, and has
 * then finished all queued tasks without a fault, so what it learned is durable. A disk is rolled
 * back only when every other started node is a witness. The rollback is then <em>pending</em> until
 * the node is itself a witness of a peer. Until then it receives no message from before the
 * rollback, and no further node starts.
 */
public final class RollbackGuard {
  /** By sender, the lowest id of a response. */
  private final long[] firstResponseIds;

  /** By receiver, the senders whose message it handled but may not have saved. */
  private final long[] handledSenders;

  /** By receiver, the senders of which it is a witness. */
  private final long[] witnessedSenders;

  private long startedNodes;
  private int pendingNode = NodeSet.NO_NODE;
  private long rollbackMessageId;

  RollbackGuard(int nodeCount) {
    firstResponseIds = new long[nodeCount];
    handledSenders = new long[nodeCount];
    witnessedSenders = new long[nodeCount];
  }

  void recordStart(int node) {
    long nodeBit = NodeSet.createSingleton(node);
    startedNodes |= nodeBit;
    firstResponseIds[node] = Long.MAX_VALUE;
    handledSenders[node] = 0;
    for (int receiver = 0; receiver < handledSenders.length; receiver++) {
      handledSenders[receiver] &= ~nodeBit;
      witnessedSenders[receiver] &= ~nodeBit;
    }
  }

  /** Records that the receiver of {@code packet} handled it after its recovery. */
  void recordHandledPacket(Packet packet, long nextMessageId) {
    firstResponseIds[packet.receiver()] =
        Math.min(firstResponseIds[packet.receiver()], nextMessageId);
    if (packet.id() >= firstResponseIds[packet.sender()]) {
      handledSenders[packet.receiver()] |=
          NodeSet.createSingleton(packet.sender()) & ~witnessedSenders[packet.receiver()];
    }
  }

  boolean hasUnsavedPackets(int node) {
    return handledSenders[node] != 0;
  }

  /** Records that {@code node}, which {@link #hasUnsavedPackets}, has no queued task. */
  void recordIdleNode(int node) {
    witnessedSenders[node] |= handledSenders[node];
    handledSenders[node] = 0;
    if (node == pendingNode) {
      pendingNode = NodeSet.NO_NODE;
    }
  }

  /** Returns whether every other started node is a witness of {@code node}. */
  public boolean isRollbackDetectable(int node) {
    for (int peer : NodeSet.toArray(startedNodes)) {
      if (peer != node && !NodeSet.contains(witnessedSenders[peer], node)) {
        return false;
      }
    }
    return true;
  }

  void recordRollback(int node, long nextMessageId) {
    pendingNode = node;
    rollbackMessageId = nextMessageId;
    witnessedSenders[node] = 0;
  }

  public boolean isRollbackPending() {
    return pendingNode != NodeSet.NO_NODE;
  }

  /** Returns whether {@code packet} may predate its sender's knowledge of the lost incarnation. */
  boolean isPacketDropped(Packet packet) {
    return packet.receiver() == pendingNode && packet.id() < rollbackMessageId;
  }
}
