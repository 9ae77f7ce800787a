package io.crashpoint.simulator.liveness;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.simulator.client.ClientOperator;
import io.crashpoint.simulator.client.ClientProcesses;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * The end of a run, as client processes see it: a write succeeds, and then a read of every written
 * key. The reads are repeated through each voter, which may answer from its own state. Without
 * applied indexes, a voter shows that it has caught up by serving in a bare majority. The leader is
 * isolated first, so that the reads also reach the state of its successors.
 */
final class ClientServiceCheck {
  private static final int QUORUM_ATTEMPT_COUNT = 10;
  private static final int MIN_CONCURRENT_CALL_COUNT = 4;

  /** A server batches concurrent reads, which makes each cheaper. */
  private static final int MAX_CONCURRENT_CALL_COUNT = 16;

  private static final String NO_SERVICE = "the cluster served no client";

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final ClientProcesses processes;
  private final LivenessCheck liveness;
  private final ProgressWait progress;

  /** The nodes that clients do not call. */
  private long excludedNodes;

  ClientServiceCheck(
      RunContext context, ConsensusGroup group, ClientProcesses processes, LivenessCheck liveness) {
    this.context = context;
    this.group = group;
    this.processes = processes;
    this.liveness = liveness;
    cluster = group.getCluster();
    progress = liveness.progress;
  }

  /** Requires the final write and reads; returns whether they succeeded. */
  boolean requireService(long timeoutMicros) {
    group.getValidator().recordPrecondition(Precondition.FINAL_CLIENT_READS);
    return requireProgress(
        progress.judgeAttempt(() -> tryService(timeoutMicros), timeoutMicros), 0, NO_SERVICE);
  }

  /** Requires the last requested voters, calls each of them, and requires it in a bare majority. */
  void requireEveryVoter(long timeoutMicros) {
    WaitResult change = progress.judgeAttempt(() -> tryVoterChange(timeoutMicros), timeoutMicros);
    if (!requireProgress(change, 0, "the voter change did not complete")) {
      return;
    }
    long requestedVoters = processes.getOperator().getRequestedVoters();
    long voters = requestedVoters == 0 ? group.getSavedVoters() : requestedVoters;
    for (int voter : NodeSet.toArray(voters)) {
      if (cluster.getNode(voter).wasStarted() && !callVoter(NodeSet.createSingleton(voter))) {
        return;
      }
    }
    // A server that has ignored their removal would still count these nodes in its quorums.
    long otherNodes = findStartedNodes() & ~voters;
    long unprovenVoters = voters;
    while (unprovenVoters != 0 && (Long.bitCount(voters) > 2 || otherNodes != 0)) {
      group.getValidator().recordPrecondition(Precondition.BARE_MAJORITY);
      long minority = selectMinority(voters, unprovenVoters) | otherNodes;
      WaitResult result = judgeAttempts(attemptMicros -> tryMajority(minority, attemptMicros));
      String isolation =
          "; the check isolated %s %s times for %s ms"
              .formatted(
                  NodeSet.formatNodes(minority), QUORUM_ATTEMPT_COUNT, getAttemptMicros() / 1000);
      if (!requireProgress(
          result.withStallDetail(result.detail() + isolation),
          unprovenVoters & ~minority,
          "a connected majority served no client")) {
        return;
      }
      unprovenVoters &= minority;
    }
  }

  private long findStartedNodes() {
    return cluster.getNodes().stream()
        .filter(ClusterNode::wasStarted)
        .mapToLong(node -> NodeSet.createSingleton(node.getId()))
        .sum();
  }

  /** Reads through {@code voter} alone; returns false if it breaks a promise to serve. */
  private boolean callVoter(long voter) {
    if (!cluster.hasCapability(Capability.EVERY_VOTER_SERVES)) {
      tryWithout(~voter, () -> tryReads(context.getElectionTimeouts(1)));
      return true;
    }
    group.getValidator().recordPrecondition(Precondition.SERVICE_BY_EVERY_VOTER);
    WaitResult result =
        judgeAttempts(attemptMicros -> tryWithout(~voter, () -> tryService(attemptMicros)));
    return requireProgress(result, voter, "a voter served no client");
  }

  /** Prefers the leader and then the proven voters, and never holds all unproven ones. */
  private long selectMinority(long voters, long unprovenVoters) {
    long leader = group.resolveNodes(Nodes.LEADER) & voters;
    long requiredVoter =
        Long.lowestOneBit(unprovenVoters == leader ? leader : unprovenVoters & ~leader);
    long minority = 0;
    for (long candidates : List.of(leader, voters & ~unprovenVoters, voters)) {
      for (int node : NodeSet.toArray(candidates & ~requiredVoter)) {
        if (Long.bitCount(minority) < (Long.bitCount(voters) - 1) / 2) {
          minority |= NodeSet.createSingleton(node);
        }
      }
    }
    return minority;
  }

  private WaitResult judgeAttempts(LongPredicate attempt) {
    return progress.judgeAttempt(() -> repeatAttempt(attempt), context.getLivenessBoundMicros());
  }

  /**
   * Calls {@code attempt} with its timeout until it succeeds. A voter may need all others to catch
   * up, and a delayed request may have changed the voters again. So time passes between the
   * attempts, and the change is repeated.
   *
   * <p>Only the later attempts allow for a disk's backlog. That bound grows with each call, so an
   * attempt that a restart has made hopeless would prolong every later one.
   */
  private boolean repeatAttempt(LongPredicate attempt) {
    long timeoutMicros = getAttemptMicros();
    long backlogMicros = progress.getBounds().getBacklogMicros();
    for (int count = 0; count < QUORUM_ATTEMPT_COUNT; count++) {
      progress.waitForUnblockedNodes();
      boolean served =
          attempt.test(timeoutMicros + (count < QUORUM_ATTEMPT_COUNT / 2 ? 0 : backlogMicros));
      if (served || context.queue().isHalted()) {
        return served;
      }
      progress.tryUntil(() -> false, () -> {}, timeoutMicros);
      tryVoterChange(timeoutMicros);
    }
    return false;
  }

  private long getAttemptMicros() {
    return context.getLivenessBoundMicros() / QUORUM_ATTEMPT_COUNT;
  }

  private boolean tryMajority(long minority, long timeoutMicros) {
    cluster.getNetwork().isolateNodes(minority);
    boolean served = tryWithout(minority, () -> tryService(timeoutMicros));
    cluster.getNetwork().healNodes(minority);
    return served;
  }

  private boolean tryWithout(long nodes, BooleanSupplier attempt) {
    excludedNodes = nodes;
    boolean served = attempt.getAsBoolean();
    excludedNodes = 0;
    return served;
  }

  private boolean tryService(long timeoutMicros) {
    Call write = (node, completion) -> processes.writeNewKey(node, 0, completion);
    return tryCalls(List.of(write), timeoutMicros) && tryReads(timeoutMicros);
  }

  private boolean tryReads(long timeoutMicros) {
    return tryCalls(
        processes.listWrittenKeys().stream()
            .<Call>map(key -> (node, completion) -> processes.readKey(node, key, completion))
            .toList(),
        timeoutMicros);
  }

  private boolean tryVoterChange(long timeoutMicros) {
    ClientOperator operator = processes.getOperator();
    return operator.getRequestedVoters() == 0
        || tryCalls(List.of(operator::sendVoterRequest), timeoutMicros);
  }

  /** Returns whether all {@code calls} succeed. The timeout starts again with each success. */
  private boolean tryCalls(List<Call> calls, long timeoutMicros) {
    Batch batch = new Batch(calls);
    processes.clearLastFailure();
    int previousCount;
    do {
      previousCount = batch.remainingCount;
      progress.tryUntil(() -> batch.remainingCount == 0, batch::startCalls, timeoutMicros);
    } while (batch.remainingCount > 0 && batch.remainingCount < previousCount);
    batch.ended = true;
    return batch.remainingCount == 0;
  }

  /** Blames a node that an I/O error may have stalled, or else one of {@code suspects}. */
  private boolean requireProgress(WaitResult result, long suspects, String problem) {
    String failure = processes.getLastFailure();
    ClusterNode blocking = liveness.findBlockingNode();
    liveness.reportStall(
        new WaitResult(
            result.status(),
            result.detail() + (failure.isEmpty() ? "" : "; the last call threw " + failure),
            result.windowStartMicros()),
        suspects == 0 || (blocking != null && blocking.wasIoErrorInjected())
            ? blocking
            : cluster.getNode(Long.numberOfTrailingZeros(suspects)),
        problem);
    return result.isCompleted();
  }

  private interface Call extends BiConsumer<ClusterNode, Consumer<Boolean>> {}

  /**
   * Repeats each call until it succeeds: through the node of the last success, and after a failure
   * or an election timeout through the next node. A late success still counts.
   */
  private final class Batch {
    private final List<Call> calls;
    private final boolean[] succeeded;
    private final Deque<Integer> waitingIndexes = new ArrayDeque<>();
    private int remainingCount;
    private int activeCount;
    private int maxActiveCount = MIN_CONCURRENT_CALL_COUNT;
    private int nodeId;
    private boolean ended;

    Batch(List<Call> calls) {
      this.calls = calls;
      succeeded = new boolean[calls.size()];
      remainingCount = calls.size();
      for (int index = 0; index < calls.size(); index++) {
        waitingIndexes.add(index);
      }
      nodeId = group.getLeader() == null ? 0 : group.getLeader().getId();
    }

    void startCalls() {
      while (!ended && activeCount < maxActiveCount && !waitingIndexes.isEmpty()) {
        int index = waitingIndexes.remove();
        if (!succeeded[index]) {
          new Attempt(index).startCall();
        }
      }
    }

    private ClusterNode selectNode() {
      while (!cluster.getNode(nodeId).wasStarted() || NodeSet.contains(excludedNodes, nodeId)) {
        nodeId = (nodeId + 1) % cluster.getNodes().size();
      }
      return cluster.getNode(nodeId);
    }

    /** One call, which stops being active at its reply or its timeout. */
    private final class Attempt {
      private final int index;
      private final ClusterNode node = selectNode();
      private boolean active = true;

      Attempt(int index) {
        this.index = index;
      }

      void startCall() {
        activeCount++;
        context.queue().scheduleAfter(context.getElectionTimeouts(1), () -> endCall(false));
        calls.get(index).accept(node, this::endCall);
      }

      private void endCall(boolean success) {
        if (active) {
          active = false;
          activeCount--;
          waitingIndexes.add(index);
          maxActiveCount =
              success
                  ? Math.min(maxActiveCount + 1, MAX_CONCURRENT_CALL_COUNT)
                  : MIN_CONCURRENT_CALL_COUNT;
          if (!success && nodeId == node.getId()) {
            nodeId = (nodeId + 1) % cluster.getNodes().size();
          }
        }
        if (success) {
          remainingCount -= succeeded[index] ? 0 : 1;
          succeeded[index] = true;
          nodeId = node.getId();
          startCalls();
        }
      }
    }
  }
}
