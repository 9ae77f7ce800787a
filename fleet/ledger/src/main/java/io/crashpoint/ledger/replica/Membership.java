package io.crashpoint.ledger.replica;

import io.crashpoint.raft.NodeSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Identifies a replica. The members of a cluster have the ids 0 to {@code memberCount} - 1. */
public record Membership(UUID clusterId, int memberId, int memberCount) {
  NodeSet getVoters() {
    return NodeSet.of(IntStream.range(0, memberCount).toArray());
  }

  public List<Integer> listPeerIds() {
    return IntStream.range(0, memberCount).filter(id -> id != memberId).boxed().toList();
  }
}
