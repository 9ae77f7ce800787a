package io.crashpoint.simulator.step;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import org.jspecify.annotations.Nullable;

/** Runs one step that writes commands of an exact size. */
final class SizedWrites {
  private final RunContext context;
  private final ConsensusGroup group;
  private final Clients clients;
  private final Step.WriteSized step;
  private long succeededCount;
  private long replyCount;

  SizedWrites(RunContext context, ConsensusGroup group, Clients clients, Step.WriteSized step) {
    this.context = context;
    this.group = group;
    this.clients = clients;
    this.step = step;
  }

  /** Sends the commands that have not succeeded; returns why the step is incomplete, or null. */
  @Nullable String attemptWrites() {
    group.waitForLeader();
    ClusterNode leader = group.getLeader();
    if (leader == null) {
      return LeaderSteps.NO_LEADER;
    }
    long missingCount = step.count() - succeededCount;
    long expectedReplyCount = replyCount + missingCount;
    for (long index = 0; index < missingCount; index++) {
      clients.writeOnce(leader, Math.toIntExact(step.bytes()), this::countReply);
    }
    context
        .queue()
        .runUntil(
            () -> replyCount >= expectedReplyCount || !leader.isRunning(),
            context.getElectionTimeouts(4 + missingCount / 8));
    return succeededCount >= step.count()
        ? null
        : "only " + succeededCount + " of " + step.count() + " writes succeeded";
  }

  private void countReply(boolean success) {
    replyCount++;
    succeededCount += success ? 1 : 0;
  }
}
