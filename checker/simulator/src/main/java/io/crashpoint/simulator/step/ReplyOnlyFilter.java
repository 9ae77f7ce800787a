package io.crashpoint.simulator.step;

import io.crashpoint.simulator.network.Packet;
import io.crashpoint.trace.NodeSet;
import java.util.function.Predicate;

/**
 * Steers an election whose messages are not decoded: a node that is no candidate may send one
 * message for each that a candidate sent to it, so it can vote but not campaign.
 */
final class ReplyOnlyFilter implements Predicate<Packet> {
  private final long candidates;
  private final int[][] unansweredCounts = new int[NodeSet.MAX_NODE_COUNT][NodeSet.MAX_NODE_COUNT];

  ReplyOnlyFilter(long candidates) {
    this.candidates = candidates;
  }

  /** Returns whether {@code packet} is dropped. */
  @Override
  public boolean test(Packet packet) {
    if (NodeSet.contains(candidates, packet.sender())) {
      unansweredCounts[packet.sender()][packet.receiver()]++;
      return false;
    } else if (unansweredCounts[packet.receiver()][packet.sender()] == 0) {
      return true;
    }
    unansweredCounts[packet.receiver()][packet.sender()]--;
    return false;
  }
}
