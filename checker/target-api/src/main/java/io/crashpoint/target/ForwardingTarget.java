package io.crashpoint.target;

import io.crashpoint.target.client.TargetClient;
import io.crashpoint.target.optional.BackupTools;
import io.crashpoint.target.optional.StreamDecoder;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Forwards every call to another target. Extend it to vary one aspect of an existing adapter. */
public abstract class ForwardingTarget implements Target {
  private final Target delegate;

  /** Creates a target that forwards every call to {@code delegate}. */
  protected ForwardingTarget(Target delegate) {
    this.delegate = delegate;
  }

  @Override
  public ProtocolProfile getProtocolProfile() {
    return delegate.getProtocolProfile();
  }

  @Override
  public Set<Capability> getCapabilities() {
    return delegate.getCapabilities();
  }

  @Override
  public List<String> getDiskModels() {
    return delegate.getDiskModels();
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return delegate.getSettingChoices();
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return delegate.getSettingTypes();
  }

  @Override
  public Set<String> getChangeableSettings() {
    return delegate.getChangeableSettings();
  }

  @Override
  public StreamDecoder.@Nullable Factory getStreamDecoders() {
    return delegate.getStreamDecoders();
  }

  @Override
  public @Nullable PayloadCodec getPayloadCodec() {
    return delegate.getPayloadCodec();
  }

  @Override
  public @Nullable LogRetention getLogRetention(NodeSettings settings) {
    return delegate.getLogRetention(settings);
  }

  @Override
  public List<FileLimit> getFileLimits(NodeSettings settings) {
    return delegate.getFileLimits(settings);
  }

  @Override
  public SizeLimits getSizeLimits() {
    return delegate.getSizeLimits();
  }

  @Override
  public int getAcceptedCommandBytes(NodeSettings settings) {
    return delegate.getAcceptedCommandBytes(settings);
  }

  @Override
  public boolean hasClients() {
    return delegate.hasClients();
  }

  @Override
  public TargetClient openClient(ProcessEnvironment environment, int node) throws Exception {
    return delegate.openClient(environment, node);
  }

  @Override
  public boolean needsSynchronizedClocks() {
    return delegate.needsSynchronizedClocks();
  }

  @Override
  public boolean usesSockets() {
    return delegate.usesSockets();
  }

  @Override
  public List<Long> listSizeBoundaries() {
    return delegate.listSizeBoundaries();
  }

  @Override
  public Map<String, String> getLoadSettings() {
    return delegate.getLoadSettings();
  }

  @Override
  public Map<String, String> getCommandSettings(long commandBytes) {
    return delegate.getCommandSettings(commandBytes);
  }

  @Override
  public boolean toleratesPartialPartitions(NodeSettings settings) {
    return delegate.toleratesPartialPartitions(settings);
  }

  @Override
  public boolean hasRequestTimeouts(NodeSettings settings) {
    return delegate.hasRequestTimeouts(settings);
  }

  @Override
  public boolean freesSpaceBeforeWriting(String path) {
    return delegate.freesSpaceBeforeWriting(path);
  }

  @Override
  public int getTimeScale() {
    return delegate.getTimeScale();
  }

  @Override
  public boolean keepsOwnSnapshots() {
    return delegate.keepsOwnSnapshots();
  }

  @Override
  public String getFileRole(String path) {
    return delegate.getFileRole(path);
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    delegate.formatNode(environment, initialConfiguration);
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    return delegate.startNode(environment);
  }

  @Override
  public @Nullable BackupTools getBackupTools() {
    return delegate.getBackupTools();
  }

  @Override
  public boolean hostsGroups() {
    return delegate.hostsGroups();
  }

  @Override
  public GroupHost startHost(GroupHost.Environment environment) throws IOException {
    return delegate.startHost(environment);
  }

  @Override
  public GroupHost.@Nullable ReplicaFiles getReplicaFiles() {
    return delegate.getReplicaFiles();
  }

  @Override
  public Set<String> getSingleGroupSettings() {
    return delegate.getSingleGroupSettings();
  }
}
