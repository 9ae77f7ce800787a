package io.crashpoint.scenario.generation;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Declarations without a library. */
class TestTarget implements Target {
  private final Set<Capability> capabilities;

  TestTarget(Capability... capabilities) {
    this.capabilities = Set.of(capabilities);
  }

  @Override
  public ProtocolProfile getProtocolProfile() {
    return ProtocolProfile.JOINT_CONSENSUS;
  }

  @Override
  public Set<Capability> getCapabilities() {
    return capabilities;
  }

  @Override
  public List<String> getDiskModels() {
    return List.of("process", "linux");
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(
        Map.of(
            "segment_bytes",
            List.of("512", "128"),
            "depth",
            List.of("4", "1"),
            "pre_vote",
            List.of("true"),
            "store",
            List.of("Memory")));
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration) {
    throw new UnsupportedOperationException();
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) {
    throw new UnsupportedOperationException();
  }
}
