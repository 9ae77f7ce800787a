package io.crashpoint.targets.kafka;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.feature.SupportedVersionRange;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.ReplicaKey;
import org.apache.kafka.raft.VoterSet;

/** Converts between node ids and Kafka's replica keys, endpoints and voter sets. */
final class Replicas {
  static final String CLUSTER_ID = "crashpoint";
  static final ListenerName LISTENER = new ListenerName("CONTROLLER");
  static final SupportedVersionRange KRAFT_VERSIONS =
      new SupportedVersionRange((short) 0, (short) 1);

  private Replicas() {}

  static Uuid getDirectoryId(int node) {
    return new Uuid(1, node);
  }

  static ReplicaKey getKey(int node) {
    return ReplicaKey.of(node, getDirectoryId(node));
  }

  static InetSocketAddress createAddress(String host) {
    return InetSocketAddress.createUnresolved(host, 9093);
  }

  static Endpoints getEndpoints(int node) {
    return Endpoints.fromInetSocketAddresses(
        Map.of(LISTENER, createAddress(NodeSet.formatNode(node))));
  }

  static VoterSet toVoterSet(long nodes) {
    Map<Integer, VoterSet.VoterNode> voters = new TreeMap<>();
    for (int node : NodeSet.toArray(nodes)) {
      voters.put(node, VoterSet.VoterNode.of(getKey(node), getEndpoints(node), KRAFT_VERSIONS));
    }
    return VoterSet.fromMap(voters);
  }

  static Configuration toConfiguration(VoterSet voters) {
    return new Configuration(
        voters.voterIds().stream().mapToLong(NodeSet::createSingleton).sum(), 0, 0);
  }
}
