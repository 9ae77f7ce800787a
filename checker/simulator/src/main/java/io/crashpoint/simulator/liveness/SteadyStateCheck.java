package io.crashpoint.simulator.liveness;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.restore.BackupSupport;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * What a cluster must do once it has recovered from all faults: elections and installs end, and the
 * operator's requests for snapshots, a voter change, a leadership transfer and a backup are carried
 * out.
 */
public final class SteadyStateCheck {
  /** A longer snapshot interval would take too many writes to check. */
  private static final int MAX_SNAPSHOT_INTERVAL = 100;

  /** More writes would only lengthen the backlog of a node that applies none of them. */
  private static final int MAX_UNAPPLIED_WRITE_COUNT = 10 * MAX_SNAPSHOT_INTERVAL;

  private static final int MAX_DISRUPTION_COUNT = 5;

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final QuietPeriod quietPeriod;
  private final TraceValidator validator;
  private final LivenessCheck liveness;

  private long nextRequestMicros;
  private boolean faultFree = true;
  private boolean backupOpened;
  private long disruptingFollower;
  private long lastAppliedIndex;
  private long unappliedWriteCount;

  public SteadyStateCheck(
      RunContext context, ConsensusGroup group, Clients clients, Recorder recorder) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    quietPeriod = new QuietPeriod(context, group, recorder);
    validator = group.getValidator();
    liveness = new LivenessCheck(context, group, clients, recorder);
  }

  public void checkSteadyState() {
    liveness.checkLiveness();
    if (!context.getClaimLevel().includes(ClaimLevel.LEADERS)) {
      return;
    }
    cluster.setSettling(true);

    // Overlapping removals leave some libraries without any voter; the first node is then named.
    long voters = group.getSavedVoters();
    requireCondition(
        Precondition.QUIET_PERIOD,
        cluster.getNode(voters == 0 ? 0 : Long.numberOfTrailingZeros(voters)),
        quietPeriod::isComplete,
        quietPeriod::restartIfActive,
        "elections or installs in the idle cluster did not end");
    requireUndisturbedLeader();
    cluster.getNodes().forEach(this::requireAutomaticSnapshot);
    for (ClusterNode node : cluster.getNodes()) {
      requireSnapshot(
          Precondition.REQUESTED_SNAPSHOT,
          node,
          () -> group.submitCall(node, TargetNode::requestSnapshot),
          "the node took no requested snapshot");
    }
    requireVoterRemoval();
    long followers = getFollowers();
    if (followers != 0 && cluster.hasCapability(Capability.LEADERSHIP_TRANSFER)) {
      requireTransfer(
          context
              .createRandom("successor", 0)
              .drawElement(group.selectNodes(Nodes.createNamed(followers))));
    }
    requireBackup();
    cluster.setSettling(false);
  }

  /**
   * A follower that cannot reach the leader for a while must not depose it, then or on its return.
   */
  private void requireUndisturbedLeader() {
    liveness.progress.waitForUnblockedNodes();
    WaitResult result = liveness.progress.judgeAttempt(this::keepsLeaderOnce, 0);
    if (!result.isCompleted()) {
      liveness.stalls.reportStall(
          result.withStallDetail(", " + MAX_DISRUPTION_COUNT + " times in a row"),
          cluster.getNode(Long.numberOfTrailingZeros(disruptingFollower)),
          "a follower that lost only its link to the leader caused an election");
    }
  }

  /** Also returns true if the cluster need not keep its leader. */
  private boolean keepsLeaderOnce() {
    FaultMonitor faults = new FaultMonitor(context, group);
    for (int count = 0; count < MAX_DISRUPTION_COUNT; count++) {
      if (!faultFree
          || !quietPeriod.areHeartbeatsTimely()
          || !group.waitForLeader()
          || Long.bitCount(group.getSavedVoters()) < 3
          || !cluster.toleratesPartialPartitions()) {
        return true;
      }
      disruptingFollower = Long.lowestOneBit(getFollowers());
      boolean elected = causesElection(group.resolveNodes(Nodes.LEADER), disruptingFollower);
      validator.recordPrecondition(Precondition.UNDISTURBED_LEADER, faults.isFaultFree());
      if (!elected || !faults.isFaultFree()) {
        return true;
      }
    }
    return false;
  }

  private boolean causesElection(long leader, long follower) {
    long term = group.getHighestLeaderTerm();
    cluster.getNetwork().blockLinks(leader, follower);
    cluster.getNetwork().blockLinks(follower, leader);
    context.queue().advanceTime(context.getElectionTimeouts(4));
    cluster.getNetwork().connectNodes(leader | follower);
    context.queue().advanceTime(context.getElectionTimeouts(4));
    return group.getHighestLeaderTerm() != term;
  }

  private void requireAutomaticSnapshot(ClusterNode node) {
    Incarnation incarnation = node.findIncarnation();
    long interval = incarnation == null ? 0 : incarnation.getSettings().snapshotIntervalEntries();
    if (interval > 0 && interval <= MAX_SNAPSHOT_INTERVAL) {
      lastAppliedIndex = Long.MIN_VALUE;
      requireSnapshot(
          Precondition.AUTOMATIC_SNAPSHOT,
          node,
          () -> addWrites(node, 1 + interval / 4),
          "the node took no snapshot at its interval");
    }
  }

  private void addWrites(ClusterNode node, long writeCount) {
    if (group.getAppliedCommandIndex(node) != lastAppliedIndex) {
      lastAppliedIndex = group.getAppliedCommandIndex(node);
      unappliedWriteCount = 0;
    }
    if (unappliedWriteCount < MAX_UNAPPLIED_WRITE_COUNT) {
      unappliedWriteCount += writeCount;
      LongStream.range(0, writeCount).forEach(index -> clients.callLeader(false));
    }
  }

  private void requireSnapshot(
      Precondition precondition, ClusterNode node, Runnable request, String problem) {
    long appliedIndex = group.getAppliedCommandIndex(node);
    requireCondition(
        precondition,
        node,
        () ->
            !NodeSet.contains(LivenessCheck.getMembers(validator), node.getId())
                || validator.getNodeView(node.getId()).snapshotIndex() >= appliedIndex,
        request,
        problem);
  }

  /** Unlike an addition, a removal has no catch-up that a library may abandon. */
  private void requireVoterRemoval() {
    long previousVoters = group.getSavedVoters();
    int minimumCount = cluster.hasCapability(Capability.SMALL_GROUPS) ? 2 : 3;
    if (!context.getClaimLevel().includes(ClaimLevel.VOTERS)
        || !cluster.hasCapability(
            Capability.REJOIN_AFTER_REMOVAL) // A later step may name the node.
        || Long.bitCount(previousVoters) <= minimumCount) {
      return;
    }
    long voters = previousVoters & ~Long.highestOneBit(getFollowers());
    if (group.getMembershipRequests().findWithholdingCause(voters) != null) {
      return;
    }
    requireCondition(
        Precondition.REQUESTED_REMOVAL,
        Objects.requireNonNullElse(
            group.getLeader(), cluster.getNode(Long.numberOfTrailingZeros(voters))),
        () ->
            group.getSavedVoters() != previousVoters
                && group.areVotersSaved(group.getSavedVoters()),
        () -> group.getMembershipRequests().changeVoters(voters),
        "the requested voter change did not commit");
  }

  private void requireTransfer(ClusterNode successor) {
    requireCondition(
        Precondition.REQUESTED_TRANSFER,
        successor,
        () ->
            group.getLeaderTerm(successor) != 0
                || !NodeSet.contains(group.getSavedVoters(), successor.getId()),
        () -> callLeader(library -> library.transferLeadership(successor.getId())),
        "the requested leadership transfer to the node did not happen");
  }

  /** Any one request may be refused, so only this check notices a backup that never opens. */
  private void requireBackup() {
    if (BackupSupport.findNoOnlineBackupCause(context, cluster) == null) {
      ClusterNode leader = Objects.requireNonNullElse(group.getLeader(), cluster.getNode(0));
      requireCondition(
          Precondition.REQUESTED_BACKUP,
          leader,
          () -> backupOpened,
          () ->
              callLeader(
                  library ->
                      library.openBackup().thenAccept(backup -> closeBackup(leader, backup))),
          "the leader opened no requested backup");
    }
  }

  private void closeBackup(ClusterNode node, InputStream backup) {
    backupOpened = true;
    try {
      backup.close();
    } catch (IOException exception) {
      node.writeLog("cannot close a backup: " + exception + "\n");
    }
  }

  private void callLeader(Consumer<TargetNode> call) {
    group.selectNodes(Nodes.LEADER).forEach(leader -> group.submitCall(leader, call));
  }

  private long getFollowers() {
    return group.getSavedVoters() & ~group.resolveNodes(Nodes.LEADER);
  }

  /** Runs {@code request} in each election timeout. After a fault, nothing more is required. */
  private void requireCondition(
      Precondition precondition,
      ClusterNode node,
      BooleanSupplier condition,
      Runnable request,
      String problem) {
    FaultMonitor faults = new FaultMonitor(context, group);
    boolean required = !condition.getAsBoolean();
    nextRequestMicros = 0;
    Runnable action =
        () -> {
          faultFree &= faults.isFaultFree();
          if (context.queue().getNowMicros() >= nextRequestMicros) {
            nextRequestMicros = context.queue().getNowMicros() + context.getElectionTimeouts(1);
            request.run();
          }
        };
    WaitResult result =
        liveness.progress.waitUntil(() -> !faultFree || condition.getAsBoolean(), action);
    if (required && faultFree && faults.isFaultFree()) {
      validator.recordPrecondition(precondition);
      liveness.stalls.reportStall(result, node, problem);
    }
  }
}
