package com.example.adapter;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Declares what the library claims, and starts its nodes. */
public final class ReplicaTarget implements Target {
  private static final String VOTERS_FILE = "voters";

  @Override
  public ProtocolProfile getProtocolProfile() {
    return ProtocolProfile.JOINT_CONSENSUS;
  }

  @Override
  public Set<Capability> getCapabilities() {
    return EnumSet.of(Capability.IO_ERROR_HANDLING);
  }

  @Override
  public List<String> getDiskModels() {
    return List.of("process", "linux", "portable");
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(Map.of("sync_directory", List.of("true")));
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return Map.of("sync_directory", SettingType.BOOLEAN);
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    Files.writeString(
        environment.getDataDirectory().resolve(VOTERS_FILE),
        Long.toString(initialConfiguration.voters()));
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    String voters = Files.readString(environment.getDataDirectory().resolve(VOTERS_FILE));
    return new ReplicaNode(environment, Long.parseLong(voters));
  }
}
