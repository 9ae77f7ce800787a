package io.crashpoint.simulator.step;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.network.Packet;
import io.crashpoint.simulator.network.TcpTransport;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the steps that choose the leader. Each step returns why it is incomplete, or null. */
final class LeaderSteps {
  static final String NO_LEADER = "no node was leader";

  private static final int LONGER_LOG_ATTEMPT_COUNT = 5;
  private static final int MERGE_ELECTION_TIMEOUTS = 20;

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final TraceValidator validator;
  private final ScriptMonitor monitor;
  private final Runnable livenessCheck;
  private final EventQueue queue;

  LeaderSteps(
      RunContext context,
      ConsensusGroup group,
      Clients clients,
      TraceValidator validator,
      ScriptMonitor monitor,
      Runnable livenessCheck) {
    this.livenessCheck = livenessCheck;
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    this.validator = validator;
    this.monitor = monitor;
    queue = context.queue();
  }

  @Nullable String waitForLeader() {
    return monitor.runAttempts(() -> group.waitForLeader() ? null : NO_LEADER);
  }

  /** With {@code newTerm}, a candidate that leads already must be elected again. */
  @Nullable String electLeader(long candidates, boolean newTerm) {
    long minimumTerm = newTerm ? group.getHighestLeaderTerm() + 1 : 0;
    String cause =
        monitor.runAttempts(
            () -> {
              if (!isElected(candidates, minimumTerm)) {
                boolean firstElection = group.getHighestLeaderTerm() == 0;
                steerElection(candidates);
                if (usesSockets() && !isElected(candidates, 0)) {
                  electOverRank(candidates);
                }
                if (firstElection && monitor.isRetrying()) {
                  queue.runUntil(this::isFirstEntryCommitted, context.getElectionTimeouts(1));
                }
              }
              return isElected(candidates, minimumTerm)
                  ? null
                  : "none of " + NodeSet.formatNodes(candidates) + " won an election";
            });
    return cause != null
            && !newTerm
            && monitor.isRetrying()
            && context.target().getTarget().getProtocolProfile().leaderElection()
                == ProtocolProfile.LeaderElection.BY_COORDINATOR
            && electByLongerLog(candidates)
        ? null
        : cause;
  }

  private boolean usesSockets() {
    return context.target().getTarget().usesSockets();
  }

  /**
   * Among equal logs, a server may always prefer the same node, and a byte stream has no votes to
   * drop. So only the candidates get one more write, and the leader stays out of the election.
   */
  private void electOverRank(long candidates) {
    group.waitForLeader();
    // The other nodes first join the leader, so that their logs are equal.
    queue.advanceTime(context.getElectionTimeouts(1));
    ClusterNode leader = group.getLeader();
    if (leader == null || isElected(candidates, 0) || queue.isHalted()) {
      return;
    }
    long previousTerm = group.getHighestLeaderTerm();
    TcpTransport tcp = cluster.getNetwork().getTcp();
    tcp.setDropFilter(
        (sender, receiver) -> sender == leader.getId() && !NodeSet.contains(candidates, receiver));
    clients.writeOnce(leader, 0, success -> {});
    queue.advanceTime(context.getElectionTimeouts(1) / 2);
    BooleanSupplier elected = () -> group.getHighestLeaderTerm() > previousTerm;
    // The others time out first, and must not elect one of them before a candidate competes.
    tcp.setDropFilter(
        (sender, receiver) ->
            sender == leader.getId() || !involvesCandidate(candidates, sender, receiver));
    queue.runUntil(elected, context.getElectionTimeouts(2));
    tcp.setDropFilter((sender, receiver) -> sender == leader.getId());
    queue.runUntil(elected, context.getElectionTimeouts(8));
    tcp.setDropFilter(TcpTransport.LinkFilter.NONE);
  }

  private static boolean involvesCandidate(long candidates, int sender, int receiver) {
    return NodeSet.contains(candidates, sender) || NodeSet.contains(candidates, receiver);
  }

  /** Among equal logs, a coordinator may appoint the same node in every election. */
  private boolean electByLongerLog(long candidates) {
    for (int count = 0; count < LONGER_LOG_ATTEMPT_COUNT && !queue.isHalted(); count++) {
      queue.advanceTime(context.getElectionTimeouts(MERGE_ELECTION_TIMEOUTS));
      if (!replicateWrite(group.getSavedVoters(), context.getElectionTimeouts(4))) {
        // Any election, here or in a later step, would end a stall that the attempts have caused.
        livenessCheck.run();
        return false;
      }
      cluster
          .getNetwork()
          .setDropFilter(
              packet ->
                  packet.message().kind() == Message.Kind.APPEND_REQUEST
                      && !NodeSet.contains(candidates, packet.receiver()));
      if (replicateWrite(0, context.getElectionTimeouts(1))) {
        steerElection(candidates);
      }
      cluster.getNetwork().setDropFilter(packet -> false);
      if (isElected(candidates, 0)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the leader and {@code nodes} apply a new write in {@code timeoutMicros}. */
  private boolean replicateWrite(long nodes, long timeoutMicros) {
    ClusterNode leader = group.getLeader();
    if (leader == null) {
      return false;
    }
    long previousIndex = group.getAppliedCommandIndex(leader);
    int[] nodeIds = NodeSet.toArray(nodes | NodeSet.createSingleton(leader.getId()));
    BooleanSupplier applied =
        () ->
            Arrays.stream(nodeIds)
                .allMatch(id -> group.getAppliedCommandIndex(cluster.getNode(id)) > previousIndex);
    clients.writeOnce(leader, 0, success -> {});
    queue.runUntil(applied, timeoutMicros);
    return applied.getAsBoolean();
  }

  /** A library may ignore the request, so the step is complete once a valid request is made. */
  @Nullable String transferLeadership(long successors) {
    if (!context.target().getTarget().getCapabilities().contains(Capability.LEADERSHIP_TRANSFER)) {
      return electLeader(successors, false);
    }
    if (successors == 0) {
      return "it names no node";
    }
    int successor = Long.numberOfTrailingZeros(successors);
    return monitor.runAttempts(
        () -> {
          ClusterNode leader = group.getLeader();
          if (leader == null) {
            return NO_LEADER;
          }
          group.submitCall(leader, library -> library.transferLeadership(successor));
          return cluster.getNode(successor).isRunning()
                  && NodeSet.contains(group.getSavedVoters(), successor)
              ? null
              : NodeSet.formatNode(successor) + " was not a running voter";
        });
  }

  /**
   * Returns whether every node that can reach the leader knows of a committed entry. Until then a
   * new cluster may need all its voters, and a script that cuts one off could not go on.
   */
  private boolean isFirstEntryCommitted() {
    ClusterNode leader = group.getLeader();
    for (int id = 0; leader != null && id < cluster.getNodes().size(); id++) {
      if (cluster.getNode(id).isRunning()
          && cluster.getNetwork().isConnected(leader.getId(), id)
          && validator.getNodeView(id).commitIndex() <= 0) {
        return false;
      }
    }
    return true;
  }

  private boolean isElected(long candidates, long minimumTerm) {
    ClusterNode leader = group.getLeader();
    return leader != null
        && NodeSet.contains(candidates, leader.getId())
        && group.getLeaderTerm(leader) >= minimumTerm;
  }

  /**
   * Steers an election with message loss alone, so it works for any library and breaks no
   * assumption.
   */
  private void steerElection(long candidates) {
    long previousTerm = group.getHighestLeaderTerm();
    Predicate<Packet> undecodedFilter =
        context.getClaimLevel().includes(ClaimLevel.MESSAGES)
            ? packet -> false
            : new ReplyOnlyFilter(candidates);
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                switch (packet.message().kind()) {
                  case PRE_VOTE_REQUEST, VOTE_REQUEST ->
                      !NodeSet.contains(candidates, packet.sender());
                  case PRE_VOTE_RESPONSE, VOTE_RESPONSE -> false;
                  default ->
                      isSilencedLeader(packet.sender(), previousTerm)
                          || undecodedFilter.test(packet);
                });
    // A byte stream has no messages to select, so only the candidates reach all other nodes.
    TcpTransport tcp = cluster.getNetwork().getTcp();
    tcp.setDropFilter(
        (sender, receiver) ->
            isSilencedLeader(sender, previousTerm)
                || !involvesCandidate(candidates, sender, receiver));
    queue.runUntil(
        () -> group.getHighestLeaderTerm() > previousTerm, context.getElectionTimeouts(8));
    tcp.setDropFilter(TcpTransport.LinkFilter.NONE);
    cluster.getNetwork().setDropFilter(packet -> false);
  }

  /**
   * The winner's first messages are lost too, as stored findings expect. Not so below {@link
   * ClaimLevel#LOG}: a library with blocking calls would lose its leadership before it retried.
   */
  private boolean isSilencedLeader(int node, long previousTerm) {
    long term = group.getLeaderTerm(cluster.getNode(node));
    return term != 0 && (term <= previousTerm || context.getClaimLevel() == ClaimLevel.LOG);
  }
}
