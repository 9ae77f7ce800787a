package io.crashpoint.simulator.cluster;

import io.crashpoint.model.coverage.Precondition;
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
import io.crashpoint.trace.RecoveredState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A consensus group on one node. Each incarnation of the node has a new replica and phases. */
final class GroupMember implements ReplicaHost {
  private final ClaimLevel claimLevel;
  private final ConsensusGroup group;
  private final ClusterNode node;
  private final @Nullable HostedReplicas host;
  private final GroupTrace[] traces;
  private PhaseTracker phases;
  private @Nullable Replica replica;
  private long savedSnapshotCount;

  /** The id of the first message after the host last deleted this replica, or 0. */
  private long deletionMessageId;

  private int deletionCount;

  /** Whether the group's trace shows a start since then. */
  private boolean started;

  /** Whether it shows a finished recovery since then. */
  private boolean recovered;

  GroupMember(RunContext context, ConsensusGroup group, ClusterNode node) {
    claimLevel = context.getClaimLevel();
    this.group = group;
    this.node = node;
    host = node.getReplicas() instanceof HostedReplicas hosted ? hosted : null;
    traces = new GroupTrace[] {group.getTrace()};
    phases = new PhaseTracker(claimLevel);
  }

  /** Adds this member's replica to {@code incarnation}, without starting its library. */
  void createReplica(RunContext context, Incarnation incarnation) {
    phases = new PhaseTracker(claimLevel);
    replica = incarnation.addReplica(context, this);
  }

  /** Stops observing the replica, whose library may still run. */
  void detachReplica() {
    phases = new PhaseTracker(claimLevel);
    if (replica != null) {
      replica.detachFromGroup();
    }
    if (group.getLeader() == node) {
      group.updateLeader();
    }
  }

  /** Records that a host opens the replica that it is creating; returns the origin of its data. */
  Event.DiskOrigin recordStart() {
    boolean replaced = wasDeleted() && !started;
    started = true;
    return replaced ? Event.DiskOrigin.REPLACED : Event.DiskOrigin.RETAINED;
  }

  /** A replica that has never run leaves no memory in its peers, so its deletion does not count. */
  void recordDeletion(long nextMessageId) {
    if (started) {
      deletionMessageId = nextMessageId;
      deletionCount++;
      recovered = false;
      started = false;
    }
  }

  int getDeletionCount() {
    return deletionCount;
  }

  boolean hasRun() {
    return started;
  }

  boolean wasDeleted() {
    return deletionMessageId > 0;
  }

  boolean wasDeletedAfter(long messageId) {
    return deletionMessageId > messageId;
  }

  /** Records that a message has arrived for the replica. */
  void recordInput() {
    if (findReplica() != null && !phases.isRecovered()) {
      group.getValidator().recordPrecondition(Precondition.INPUT_IN_RECOVERY);
    }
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
    if (host != null) {
      host.setLatestMember(this);
      if (event instanceof Event.Recovered recovery && !checkNewReplica(host, recovery.state())) {
        return;
      }
    }
    node.recordEvent(traces, event);
    phases.recordEvent(event);
    cluster.getDiskFaults().handleEvent(node.getId(), event);
    if (event instanceof Event.BecameLeader || event instanceof Event.SteppedDown) {
      group.updateLeader();
    } else if (RunStatistics.isSnapshotSaved(claimLevel, event)) {
      savedSnapshotCount++;
    } else if (host != null && event instanceof Event.Recovered) {
      host.handleRecovery();
    }
  }

  /**
   * A model accepts any first state as formatted, but only a deleted replica can have left
   * commands.
   */
  private boolean checkNewReplica(HostedReplicas owner, RecoveredState state) {
    boolean inherited =
        !recovered
            && (state.state().lastCommandIndex() > 0
                || state.entries().stream().anyMatch(entry -> entry.commandHash() != 0));
    recovered = true;
    if (inherited) {
      String problem = "a new replica started with the commands of another";
      owner.reportViolation(
          group.getNumber(), Event.FailureKind.GROUP_RETURNED, new FailureCause(problem, problem));
    }
    return !inherited;
  }

  @Override
  public void sendMessage(int receiver, Object payload, Message message, long departureMicros) {
    node.getExits().recordAction("sent a message");
    // A replica that is being deleted is not judged, so it must not affect one that is.
    if (findReplica() != null || group.isDeleted()) {
      node.getTransport().sendMessage(this, receiver, payload, message, departureMicros);
    }
  }

  @Override
  public void observeWorkload(Observation observation) {
    group.getWorkloadMonitor().observeWorkload(node, observation);
  }

  long getDiskId() {
    return node.getDiskId() + ((long) deletionCount << Integer.SIZE);
  }

  ConsensusGroup getGroup() {
    return group;
  }

  GroupTrace[] getTraces() {
    return traces;
  }

  PhaseTracker getPhases() {
    return phases;
  }

  long getSavedSnapshotCount() {
    return savedSnapshotCount;
  }
}
