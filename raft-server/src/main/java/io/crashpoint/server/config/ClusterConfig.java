package io.crashpoint.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param initialVoters the voters with which the cluster was formatted; it never changes
 * @param nodes the {@code HOST:PORT} of each node by name, whether it is a member or not
 */
public record ClusterConfig(
    int version,
    List<String> initialVoters,
    SortedMap<String, String> nodes,
    ServerSettings settings) {
  public static final int VERSION = 1;

  public ClusterConfig {
    if (version != VERSION) {
      throw new IllegalArgumentException("version is " + version + ", expected " + VERSION);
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
      @JsonProperty(value = "initial_voters", required = true) List<String> initialVoters,
      @JsonProperty(value = "nodes", required = true) SortedMap<String, String> nodes,
      @JsonProperty("settings") @JsonSetter(nulls = Nulls.SET) @Nullable ServerSettings settings) {
    return new ClusterConfig(
        version,
        initialVoters,
        nodes,
        Objects.requireNonNullElse(settings, ServerSettings.DEFAULTS));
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
