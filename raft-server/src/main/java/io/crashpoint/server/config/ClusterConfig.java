package io.crashpoint.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.transport.NodeAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param clusterId null in a file of version 1, whose id {@link ClusterIdentity} derives
 * @param initialVoters the voters with which the cluster was formatted; it never changes
 * @param nodes the {@code HOST:PORT} of each node by name, whether it is a member or not
 */
public record ClusterConfig(
    int version,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable UUID clusterId,
    List<String> initialVoters,
    SortedMap<String, String> nodes,
    ServerSettings settings) {
  public static final int VERSION = 2;
  private static final int UNIDENTIFIED_VERSION = 1;

  public ClusterConfig {
    if (version != VERSION && version != UNIDENTIFIED_VERSION) {
      throw new IllegalArgumentException("version is " + version + ", expected 1 or " + VERSION);
    }
    if ((version == VERSION && clusterId == null) || RaftNode.NO_CLUSTER_ID.equals(clusterId)) {
      throw new IllegalArgumentException("cluster_id is missing or zero");
    }
    if (NodeNames.parseNames(initialVoters).isEmpty()) {
      throw new IllegalArgumentException("initial_voters is empty");
    }
    SortedMap<Integer, NodeAddress> addresses = parseAddresses(nodes);
    if (new HashSet<>(addresses.values()).size() != nodes.size()) {
      throw new IllegalArgumentException("nodes repeats a name or an address: " + nodes);
    }
    settings.createRaftSettings();
  }

  @JsonCreator
  static ClusterConfig createConfig(
      @JsonProperty(value = "version", required = true) int version,
      @JsonProperty("cluster_id") @JsonSetter(nulls = Nulls.SET) @Nullable UUID clusterId,
      @JsonProperty(value = "initial_voters", required = true) List<String> initialVoters,
      @JsonProperty(value = "nodes", required = true) SortedMap<String, String> nodes,
      @JsonProperty("settings") @JsonSetter(nulls = Nulls.SET) @Nullable ServerSettings settings) {
    return new ClusterConfig(
        version,
        clusterId,
        initialVoters,
        nodes,
        Objects.requireNonNullElse(settings, ServerSettings.DEFAULTS));
  }

  public ClusterConfig withNodes(SortedMap<String, String> newNodes) {
    return new ClusterConfig(version, clusterId, initialVoters, newNodes, settings);
  }

  /** Returns the address of each node by id. */
  @JsonIgnore
  public SortedMap<Integer, NodeAddress> getAddresses() {
    return parseAddresses(nodes);
  }

  private static SortedMap<Integer, NodeAddress> parseAddresses(Map<String, String> nodes) {
    SortedMap<Integer, NodeAddress> addresses = new TreeMap<>();
    nodes.forEach(
        (name, text) -> addresses.put(NodeNames.parseName(name), NodeAddress.parseAddress(text)));
    return addresses;
  }
}
