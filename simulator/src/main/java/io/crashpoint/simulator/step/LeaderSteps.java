package io.crashpoint.simulator.step;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.network.Packet;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.NodeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the steps that choose the leader. Each step returns why it is incomplete, or null. */
final class LeaderSteps {
  static final String NO_LEADER = "no node was leader";

  private final RunContext context;
  private final Cluster cluster;
  private final TraceValidator validator;
  private final ScriptMonitor monitor;
  private final EventQueue queue;

  LeaderSteps(
      RunContext context, Cluster cluster, TraceValidator validator, ScriptMonitor monitor) {
    this.context = context;
    this.cluster = cluster;
    this.validator = validator;
    this.monitor = monitor;
    queue = context.queue();
  }

  @Nullable String waitForLeader() {
    return monitor.runAttempts(() -> cluster.waitForLeader() ? null : NO_LEADER);
  }

  /** With {@code newTerm}, a candidate that leads already must be elected again. */
  @Nullable String electLeader(long candidates, boolean newTerm) {
    long minimumTerm = newTerm ? cluster.getHighestLeaderTerm() + 1 : 0;
    return monitor.runAttempts(
        () -> {
          if (!isElected(candidates, minimumTerm)) {
            boolean firstElection = cluster.getHighestLeaderTerm() == 0;
            steerElection(candidates);
            if (firstElection && monitor.isRetrying()) {
              queue.runUntil(this::isFirstEntryCommitted, context.getElectionTimeouts(1));
            }
          }
          return isElected(candidates, minimumTerm)
              ? null
              : "none of " + NodeSet.formatNodes(candidates) + " won an election";
        });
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
          ClusterNode leader = cluster.getLeader();
          if (leader == null) {
            return NO_LEADER;
          }
          leader.submitCall(library -> library.transferLeadership(successor));
          return cluster.getNode(successor).isRunning()
                  && NodeSet.contains(cluster.getSavedVoters(), successor)
              ? null
              : NodeSet.formatNode(successor) + " was not a running voter";
        });
  }

  /**
   * Returns whether every node that can reach the leader knows of a committed entry. Until then a
   * new cluster may need all its voters, and a script that cuts one off could not go on.
   */
  private boolean isFirstEntryCommitted() {
    ClusterNode leader = cluster.getLeader();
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
    ClusterNode leader = cluster.getLeader();
    return leader != null
        && NodeSet.contains(candidates, leader.getId())
        && leader.getLeaderTerm() >= minimumTerm;
  }

  /**
   * Steers an election with message loss alone, so it works for any library and breaks no
   * assumption.
   */
  private void steerElection(long candidates) {
    long previousTerm = cluster.getHighestLeaderTerm();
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
    queue.runUntil(
        () -> cluster.getHighestLeaderTerm() > previousTerm, context.getElectionTimeouts(8));
    cluster.getNetwork().setDropFilter(packet -> false);
  }

  /**
   * The winner's first messages are lost too, as stored findings expect. Not so below {@link
   * ClaimLevel#LOG}: a library with blocking calls would lose its leadership before it retried.
   */
  private boolean isSilencedLeader(int node, long previousTerm) {
    long term = cluster.getNode(node).getLeaderTerm();
    return term != 0 && (term <= previousTerm || context.getClaimLevel() == ClaimLevel.LOG);
  }
}
