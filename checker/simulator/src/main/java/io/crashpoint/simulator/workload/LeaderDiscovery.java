package io.crashpoint.simulator.workload;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.ClaimLevel;

/**
 * Finds the leader as a client would, for a target that does not report it: the node that last
 * acknowledged a write leads, until an election timeout passes without an acknowledgement.
 */
final class LeaderDiscovery {
  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final boolean enabled;
  private long lastAcknowledgementMicros;
  private long nextTrialMicros;
  private long trialCount;

  LeaderDiscovery(RunContext context, ConsensusGroup group, Clients clients) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    enabled = !context.getClaimLevel().includes(ClaimLevel.LEADERS);
    if (enabled) {
      scheduleTrial();
    }
  }

  void recordAcknowledgement(int node) {
    if (enabled) {
      lastAcknowledgementMicros = context.queue().getNowMicros();
      nextTrialMicros = lastAcknowledgementMicros + context.getElectionTimeouts(1) / 2;
      trialCount = 0;
      group.presumeLeader(cluster.getNode(node));
    }
  }

  private void scheduleTrial() {
    context
        .queue()
        .scheduleAfter(context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL), this::runTrial);
  }

  /** Backs off, because continuous writes would keep the queue of a slow disk from draining. */
  private void runTrial() {
    long nowMicros = context.queue().getNowMicros();
    if (nowMicros - lastAcknowledgementMicros > context.getElectionTimeouts(1)) {
      group.presumeLeader(null);
    }
    if (nowMicros >= nextTrialMicros) {
      trialCount++;
      nextTrialMicros = nowMicros + context.getElectionTimeouts(Math.min(trialCount, 32)) / 8;
      ClusterNode leader = group.getLeader();
      cluster.getNodes().stream()
          .filter(node -> leader == null || node == leader)
          .forEach(node -> clients.callOnce(node, false));
    }
    scheduleTrial();
  }
}
