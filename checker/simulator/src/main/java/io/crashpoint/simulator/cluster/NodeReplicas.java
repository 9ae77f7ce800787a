package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.network.Packet;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What each process of a node runs: one replica, or a host with any number. */
sealed interface NodeReplicas permits SingleReplica, HostedReplicas {
  void addMember(GroupMember member);

  /** Returns the disk of the node's first start. */
  DiskImage formatDisk(RunContext nodeContext);

  /** Prepares {@code incarnation}, before its first event. */
  void createReplicas(RunContext nodeContext, Incarnation incarnation);

  void startLibrary();

  /** Requests a clean stop, and passes its outcome to {@code completion}. */
  void stopLibrary(BiConsumer<Object, @Nullable Throwable> completion);

  void receivePacket(Packet packet);

  /** Returns the traces that get the process's own {@code event}; the first is blamed for it. */
  GroupTrace[] selectTraces(Event event);

  /** Returns the members that the latest incarnation runs, and that a model judges. */
  List<GroupMember> getMembers();

  /** Returns the member with the node's latest event. Crash points take their context from it. */
  GroupMember getLatestMember();

  /** Returns the phase in which {@code call} is made, and records the call. */
  Phase recordCall(StorageCall call);

  Phase getPhase();

  /** Returns whether the latest incarnation has finished every recovery that it has begun. */
  boolean hasRecovered();

  /** Returns null for one replica. */
  @Nullable HostObligation captureObligation();
}
