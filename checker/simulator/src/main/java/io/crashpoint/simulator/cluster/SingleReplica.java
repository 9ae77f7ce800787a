package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.network.Packet;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The replica of a node in a run with one group. It has the whole disk, and every event. */
final class SingleReplica implements NodeReplicas {
  private final ClusterNode node;
  private List<GroupMember> members = List.of();

  SingleReplica(ClusterNode node) {
    this.node = node;
  }

  @Override
  public void addMember(GroupMember member) {
    members = List.of(member);
  }

  @Override
  public DiskImage formatDisk(RunContext nodeContext) {
    return IsolatedNode.formatDisk(nodeContext, node.getId());
  }

  @Override
  public void createReplicas(RunContext nodeContext, Incarnation incarnation) {
    getLatestMember().createReplica(nodeContext, incarnation);
  }

  @Override
  public void startLibrary() {
    getLatestMember().getReplica().startLibrary();
  }

  @Override
  public void stopLibrary(BiConsumer<Object, @Nullable Throwable> completion) {
    getLatestMember()
        .getReplica()
        .submitCall(library -> library.stopNode().whenComplete(completion));
  }

  @Override
  public void receivePacket(Packet packet) {
    GroupMember member = getLatestMember();
    member.recordInput();
    node.getTransport().deliverPacket(packet, member.getReplica());
  }

  @Override
  public GroupTrace[] selectTraces(Event event) {
    return getLatestMember().getTraces();
  }

  @Override
  public List<GroupMember> getMembers() {
    return members;
  }

  @Override
  public GroupMember getLatestMember() {
    return members.get(0);
  }

  @Override
  public Phase recordCall(StorageCall call) {
    Phase phase = getPhase();
    getLatestMember().getPhases().recordCall(call);
    return phase;
  }

  @Override
  public Phase getPhase() {
    return getLatestMember().getPhases().getPhase();
  }

  @Override
  public boolean hasRecovered() {
    return getLatestMember().getPhases().isRecovered();
  }

  @Override
  public @Nullable HostObligation captureObligation() {
    return null;
  }
}
