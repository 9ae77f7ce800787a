package io.crashpoint.targets.ratis;

import io.crashpoint.target.Capability;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.targets.ratis.grpc.GrpcDecoder;
import io.crashpoint.targets.ratis.grpc.GrpcEndpoint;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/**
 * Ratis on the real gRPC and Netty, over simulated sockets. Its bundle lacks the classes with which
 * that of {@link RatisTarget} replaces them, so one run cannot choose between the two.
 */
public final class RatisGrpcTarget extends ForwardingTarget {
  private static final int PORT = 7000;

  public RatisGrpcTarget() {
    super(new RatisTarget());
    // Ratis would set this in each node, but a static initializer that all nodes share reads it.
    System.setProperty(
        "org.apache.ratis.thirdparty.io.netty.allocator.useCacheForAllThreads", "false");
  }

  /** TCP delivers no stale message, and the check of an idle cluster counts packets. */
  @Override
  public Set<Capability> getCapabilities() {
    Set<Capability> capabilities = EnumSet.copyOf(super.getCapabilities());
    capabilities.removeAll(Set.of(Capability.STALE_MESSAGES, Capability.STEADY_STATE));
    return capabilities;
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    SortedMap<String, List<String>> choices = super.getSettingChoices();
    choices.put(RatisSettings.GRPC, List.of("true"));
    choices.put("grpc_server_port", List.of(Integer.toString(PORT)));
    return choices;
  }

  /** A decoded message belongs to the first group. */
  @Override
  public boolean hostsGroups() {
    return false;
  }

  @Override
  public StreamDecoder.Factory getStreamDecoders() {
    return (serverPort, isClient) -> new GrpcDecoder(isClient);
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    GrpcEndpoint.setAddressFormat(node -> ProcessEnvironment.getHostName(node) + ":" + PORT);
    return super.startNode(environment);
  }
}
