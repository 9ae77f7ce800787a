package io.crashpoint.simulator.cluster;

import io.crashpoint.simulator.application.Observation;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.node.ReplicaHost;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.RunStatistics;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.StateMachineCall;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A consensus group on one node. Each incarnation of the node has a new replica and phases. */
final class GroupMember implements ReplicaHost {
  private final ClaimLevel claimLevel;
  private final ConsensusGroup group;
  private final ClusterNode node;
  private final String directoryName;
  private final GroupTrace[] traces;
  private PhaseTracker phases;
  private @Nullable Replica replica;
  private long savedSnapshotCount;

  GroupMember(RunContext context, ConsensusGroup group, ClusterNode node, String directoryName) {
    claimLevel = context.getClaimLevel();
    this.group = group;
    this.node = node;
    this.directoryName = directoryName;
    traces = new GroupTrace[] {group.getTrace()};
    phases = new PhaseTracker(claimLevel);
  }

  /** Adds this member's replica to {@code incarnation}, without starting its library. */
  void createReplica(Incarnation incarnation) {
    phases = new PhaseTracker(claimLevel);
    replica = incarnation.addReplica(this, directoryName);
  }

  /** Returns the replica of the latest incarnation, which may have ended. */
  Replica getReplica() {
    return Objects.requireNonNull(replica);
  }

  /** Returns the replica, or null if the node is down. */
  @Nullable Replica findReplica() {
    return replica != null && replica.isAlive() ? replica : null;
  }

  @Override
  public void interceptStateMachineCall(StateMachineCall call) {
    node.getExits().recordAction("called its state machine");
    if (group.getCluster().getStateMachineFaults().isFailureDue(node.getId(), call)) {
      node.getErrors().recordFailedCall();
      throw new IllegalStateException(FailureCause.STATE_MACHINE_ERROR);
    }
  }

  @Override
  public void recordEvent(Event event) {
    Cluster cluster = group.getCluster();
    if (event instanceof Event.Applied) {
      node.getErrors().recordApply();
    }
    node.recordEvent(traces, event);
    phases.recordEvent(event);
    cluster.getDiskFaults().handleEvent(node.getId(), event);
    if (event instanceof Event.BecameLeader || event instanceof Event.SteppedDown) {
      group.updateLeader();
    } else if (RunStatistics.isSnapshotSaved(claimLevel, event)) {
      savedSnapshotCount++;
    }
  }

  @Override
  public void sendMessage(int receiver, Object payload, Message message, long departureMicros) {
    node.getExits().recordAction("sent a message");
    node.getTransport().sendMessage(this, receiver, payload, message, departureMicros);
  }

  @Override
  public void observeWorkload(Observation observation) {
    group.getWorkloadMonitor().observeWorkload(node, observation);
  }

  @Override
  public long getDiskId() {
    return node.getDiskId();
  }

  ConsensusGroup getGroup() {
    return group;
  }

  String getDirectoryName() {
    return directoryName;
  }

  PhaseTracker getPhases() {
    return phases;
  }

  long getSavedSnapshotCount() {
    return savedSnapshotCount;
  }
}
