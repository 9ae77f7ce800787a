package io.crashpoint.simulator.fake;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A library for one voter, with no snapshots and no voter changes. */
public final class FakeTarget implements Target {
  private final Consumer<NodeEnvironment> startHook;
  private final Set<Capability> capabilities;

  public FakeTarget() {
    this(environment -> {});
  }

  /** Calls {@code startHook} at the end of each start of a node. */
  public FakeTarget(Consumer<NodeEnvironment> startHook, Capability... capabilities) {
    this.capabilities = Set.of(capabilities);
    this.startHook = startHook;
  }

  @Override
  public ProtocolProfile getProtocolProfile() {
    return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(
        usesSockets() ? ClaimLevel.VOTERS : ClaimLevel.LOG);
  }

  @Override
  public Set<Capability> getCapabilities() {
    return capabilities;
  }

  @Override
  public List<String> getDiskModels() {
    return List.of("linux");
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>();
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration) {}

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    FakeNode node = new FakeNode(environment);
    startHook.accept(environment);
    return node;
  }
}
