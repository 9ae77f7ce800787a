package io.crashpoint.simulator.liveness;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.PendingRequests;
import io.crashpoint.simulator.node.StallDiagnosis;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The fault-free end of a run. Within a generous bound of virtual time the cluster must save a new
 * write, and every member of the saved configuration must apply it. The cluster must then answer a
 * read, and a voter that lost its disk must count in a quorum again.
 */
public final class LivenessCheck {
  static final String LIVELOCK_DETAIL =
      " before a livelock without faults exhausted the run's work budget";

  private static final String LAGGING_NODE_PROBLEM = "the node did not apply a saved write";
  private static final int QUORUM_ATTEMPT_COUNT = 10;

  private static final int MAX_RETRY_INTERVAL_HEARTBEATS = 64;
  private static final int TRIGGER_INTERVAL_HEARTBEATS = 4;
  private static final int TRIGGER_SNAPSHOT_COUNT = 8;

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private final Recorder recorder;
  private final TraceValidator validator;
  final LivenessBounds bounds;
  private final long startMicros;
  private long waitStartMicros;
  private long previousIndex;
  private long retryTerm;
  private long retryCount;
  private long initialSnapshotCount = Long.MAX_VALUE;
  private boolean restartRequired;
  private boolean lastingStall;
  private boolean livelocked;
  private Nodes healthyNodes = Nodes.ALL;

  public LivenessCheck(
      RunContext context, ConsensusGroup group, Clients clients, Recorder recorder) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
    this.recorder = recorder;
    validator = group.getValidator();
    bounds = new LivenessBounds(context, group, validator);
    startMicros = context.queue().getNowMicros();
    waitStartMicros = startMicros;
    previousIndex = validator.getSavedIndex();
  }

  /** Returns the {@link NodeSet} of the saved configuration's voters and learners. */
  public static long getMembers(TraceValidator validator) {
    Configuration saved = validator.getSavedConfiguration();
    return saved.voters() | saved.outgoingVoters() | saved.learners();
  }

  public void checkLiveness() {
    endFaults();
    long initialCrashCount = recorder.getStatistics().getCrashCount();
    // Damaged data may legally stop or stall its node, so all nodes are then awaited only briefly.
    boolean corrupted = cluster.isAnyNodeCorrupted();
    long bound = corrupted ? context.getElectionTimeouts(10) : bounds.getBoundMicros();
    if (!waitUntil(() -> isWriteSaved() && findLaggingMember() == null, this::addWrite, bound)) {
      if (isStallReportable()) {
        failReplication(
            isWriteSaved() ? findLaggingMember() : findBlockingNode(),
            isWriteSaved() ? LAGGING_NODE_PROBLEM : "the cluster saved no write",
            describeWaitEnd(bound));
      } else if (cluster.isAnyNodeCorrupted()
          && cluster.hasCapability(Capability.PROGRESS_WITH_MAJORITY)) {
        var unused = new MajorityCheck(context, group, clients, recorder).checkProgress(0);
      }
    } else if (!corrupted) {
      requireRead(bound);
      cluster.getNodes().stream()
          .filter(ClusterNode::wasDiskReplaced)
          .forEach(this::requireQuorumWith);
      cluster.getNodes().forEach(node -> requireCompletion(node, bound));
      cluster.getNodes().forEach(node -> requireRecovery(node, bound));
      new CleanupCheck(context, group, validator, this).checkCleanup();
      new LargeCommandCheck(context, group, clients, recorder, this).checkAcceptance(bound);
    } else {
      new CleanupCheck(context, group, validator, this).checkFileLimits();
    }
    cluster.setSettling(false);
    if (restartRequired || isRecoveryUnchecked(initialCrashCount)) {
      new LivenessCheck(context, group, clients, recorder).checkLiveness();
    }
  }

  /**
   * Returns whether a fault during this check ended a node that has yet to recover or catch up. An
   * addressed fault may name a call that follows the node's part in the check.
   */
  private boolean isRecoveryUnchecked(long initialCrashCount) {
    boolean crashed = recorder.getStatistics().getCrashCount() > initialCrashCount;
    return !context.queue().isHalted()
        && !lastingStall
        && ((crashed && findLaggingMember() != null)
            || cluster.getNodes().stream()
                .filter(node -> node.wasStarted() && group.getAppliedCommandIndex(node) < 0)
                .anyMatch(node -> crashed || (!node.isRunning() && node.hasInjectedError())));
  }

  void endFaults() {
    cluster.getNetwork().healNodes(group.resolveNodes(Nodes.ALL));
    endFaults(Nodes.ALL);
  }

  /** The nodes other than {@code nodes} keep their failed links, and are not restarted. */
  void endFaults(Nodes nodes) {
    healthyNodes = nodes;
    cluster.setSettling(true);
    cluster.disarmSteps();
    clients.dropBacklog();
    cluster.getNetwork().connectNodes(group.resolveNodes(nodes));
    cluster.getNetwork().getSlowdowns().endAll();
  }

  /**
   * Restarts nodes that are down and runs {@code action}, each heartbeat interval. A confirmed
   * livelock ends the wait like a timeout. The timeout starts again while nodes still work off the
   * commands that existed at the start, or while a throttle of the network can explain the delay.
   */
  boolean waitUntil(BooleanSupplier condition, Runnable action, long timeoutMicros) {
    EventQueue queue = context.queue();
    refillBudget();
    if (condition.getAsBoolean()) {
      return true;
    }
    waitStartMicros = queue.getNowMicros();
    Backlog backlog =
        new Backlog(
            context,
            recorder.getBudget().getProgress(),
            bounds.getLastIndex(group.resolveNodes(Nodes.ALL)),
            timeoutMicros / 3);
    Runnable poll =
        () -> {
          group.selectNodes(healthyNodes).forEach(ClusterNode::start);
          backlog.sampleProgress();
          action.run();
        };
    do {
      long deadlineMicros = queue.getNowMicros() + timeoutMicros;
      boolean blocked;
      do {
        blocked = isAnyNodeBlocked();
        queue.repeatUntil(
            poll,
            context.getMicros(EnvironmentSettings.HEARTBEAT_INTERVAL),
            condition,
            deadlineMicros - queue.getNowMicros());
      } while (resumeAfterExhaustion(blocked));
    } while (!condition.getAsBoolean()
        && !livelocked
        && !queue.isHalted()
        && (backlog.isShrinking() || bounds.isWithinThrottledBound(waitStartMicros)));
    return condition.getAsBoolean();
  }

  /**
   * Resumes the run, and returns whether it had exhausted a budget without confirming a livelock.
   *
   * @param faultActive whether a fault was active during that budget, which then does not count
   */
  boolean resumeAfterExhaustion(boolean faultActive) {
    return (!faultActive && recorder.getBudget().extendBudget()) || (refillBudget() && faultActive);
  }

  /** Returns whether a slow call, a pause or a disk stall that began earlier still lasts. */
  boolean isAnyNodeBlocked() {
    long nowMicros = context.queue().getNowMicros();
    return cluster.getSlowCallEndMicros() > nowMicros
        || group.selectNodes(healthyNodes).stream()
            .map(ClusterNode::findIncarnation)
            .anyMatch(
                incarnation ->
                    incarnation != null
                        && incarnation.getScheduler().getStallEndMicros() > nowMicros);
  }

  /**
   * A check that isolates nodes needs all others, so it first waits for the end of their stalls.
   */
  void waitForUnblockedNodes() {
    if (isAnyNodeBlocked()) {
      waitUntil(() -> !isAnyNodeBlocked(), () -> {}, bounds.getBoundMicros());
    }
  }

  /** Returns whether a livelock had exhausted the budget. */
  boolean refillBudget() {
    livelocked = context.queue().isWorkLimitExceeded();
    recorder.getBudget().refillBudget();
    return livelocked;
  }

  private void requireCompletion(ClusterNode node, long timeoutMicros) {
    node.withIncarnation(
        incarnation -> {
          PendingRequests requests = incarnation.getPendingRequests();
          BooleanSupplier completed = requests.createCompletionCondition();
          BooleanSupplier ended = () -> !incarnation.isAlive() || completed.getAsBoolean();
          // The writes of the first wait are a load, under which a library need not progress.
          if (!waitForDeferredWork(node, ended, () -> {}, timeoutMicros)
              && !waitUntil(ended, () -> {}, timeoutMicros)) {
            reportStall(node, Objects.requireNonNull(requests.describeOldest()), timeoutMicros);
          }
        });
  }

  /** Like {@link #waitUntil}, for work that {@code node} may defer. */
  boolean waitForDeferredWork(
      ClusterNode node, BooleanSupplier condition, Runnable action, long timeoutMicros) {
    retryCount = 0;
    initialSnapshotCount = group.getSavedSnapshotCount(node);
    return waitUntil(
        condition,
        () -> {
          action.run();
          triggerDeferredRequests(node);
        },
        timeoutMicros);
  }

  /**
   * A node may defer a request until a later commit or snapshot or, once it is removed, until its
   * stop. After a few snapshots, further ones would only cost time.
   */
  void triggerDeferredRequests(ClusterNode node) {
    int intervalHeartbeats =
        group.getSavedSnapshotCount(node) - initialSnapshotCount < TRIGGER_SNAPSHOT_COUNT
            ? TRIGGER_INTERVAL_HEARTBEATS
            : MAX_RETRY_INTERVAL_HEARTBEATS;
    if (++retryCount < MAX_RETRY_INTERVAL_HEARTBEATS || retryCount % intervalHeartbeats != 0) {
      return;
    }
    if (NodeSet.contains(getMembers(validator), node.getId())) {
      clients.callLeader(false);
    } else if (node.getRunningTarget().getCapabilities().contains(Capability.CLEAN_STOP)) {
      node.getExits().requestStop(0);
    }
  }

  /** A restarted node must recover even if it is no member, as it must in a probe. */
  private void requireRecovery(ClusterNode node, long timeoutMicros) {
    if (node.getIncarnationNumber() > 1
        && !waitUntil(() -> !node.isRecovering(), () -> {}, timeoutMicros)) {
      reportStall(node, LAGGING_NODE_PROBLEM, timeoutMicros);
    }
  }

  private void requireRead(long timeoutMicros) {
    long previousCount = clients.getAnsweredReadCount();
    if (clients.areReadsSupported()
        && !waitUntil(
            () -> clients.getAnsweredReadCount() > previousCount,
            () -> clients.callLeader(true),
            timeoutMicros)) {
      reportStall(group.getLeader(), "the cluster answered no read", timeoutMicros);
    }
  }

  /**
   * Requires a write that is saved while a minority of the other voters is isolated. The node may
   * need those voters to finish its catch-up, so they return between the attempts.
   */
  private void requireQuorumWith(ClusterNode node) {
    long timeoutMicros = context.getLivenessBoundMicros() / QUORUM_ATTEMPT_COUNT;
    for (int attempt = 0; attempt < QUORUM_ATTEMPT_COUNT; attempt++) {
      waitForUnblockedNodes();
      long voters = validator.getSavedConfiguration().voters();
      if (!NodeSet.contains(voters, node.getId())) {
        return;
      }
      // The quorum also needs every voter that stays, so a slow disk must first empty its queue.
      waitUntil(() -> areLogsDurable(voters), () -> {}, timeoutMicros + bounds.getBacklogMicros());
      long minority = selectMinority(voters, node);
      cluster.getNetwork().isolateNodes(minority);
      // An isolated voter may already have acknowledged any entry that exists now.
      previousIndex = bounds.getLastIndex(voters);
      retryCount = 0;
      boolean saved = waitUntil(this::isWriteSaved, this::addWrite, timeoutMicros);
      cluster.getNetwork().healNodes(minority);
      if (saved) {
        return;
      }
      waitUntil(() -> false, () -> {}, timeoutMicros);
    }
    reportStall(node, "the node counted in no quorum", QUORUM_ATTEMPT_COUNT * timeoutMicros);
  }

  private boolean areLogsDurable(long voters) {
    long lastIndex = bounds.getLastIndex(voters);
    return Arrays.stream(NodeSet.toArray(voters))
        .allMatch(voter -> validator.getNodeView(voter).durableIndex() >= lastIndex);
  }

  /** Returns the largest minority of {@code voters} without {@code node} and the leader. */
  private long selectMinority(long voters, ClusterNode node) {
    long minority =
        voters & ~NodeSet.createSingleton(node.getId()) & ~group.resolveNodes(Nodes.LEADER);
    while (Long.bitCount(minority) > (Long.bitCount(voters) - 1) / 2) {
      minority ^= Long.lowestOneBit(minority);
    }
    return minority;
  }

  /**
   * Retries with exponential backoff for each leader, because a steady stream of writes would keep
   * a slow disk behind for ever.
   */
  void addWrite() {
    ClusterNode leader = group.getLeader();
    if (leader == null || isWriteSaved()) {
      return;
    }
    if (group.getLeaderTerm(leader) != retryTerm) {
      retryTerm = group.getLeaderTerm(leader);
      retryCount = 0;
    }
    retryCount++;
    if (Long.bitCount(retryCount) == 1 || retryCount % MAX_RETRY_INTERVAL_HEARTBEATS == 0) {
      clients.callLeader(false);
    }
  }

  boolean isWriteSaved() {
    return clients.getHighestAcknowledgedIndex() > previousIndex;
  }

  private @Nullable ClusterNode findLaggingMember() {
    long members = getMembers(validator);
    for (ClusterNode node : cluster.getNodes()) {
      if (NodeSet.contains(members, node.getId())
          && group.getAppliedCommandIndex(node) <= previousIndex) {
        return node;
      }
    }
    return null;
  }

  /** A node that an I/O error has stalled can block a quorum, which is no fault of the others. */
  @Nullable ClusterNode findBlockingNode() {
    return cluster.getNodes().stream()
        .filter(node -> node.isRunning() && node.wasIoErrorInjected())
        .findFirst()
        .orElseGet(() -> group.getLeader() == null ? findLaggingMember() : group.getLeader());
  }

  void reportStall(@Nullable ClusterNode stalledNode, String problem, long timeoutMicros) {
    if (isStallReportable()) {
      failNode(stalledNode, problem, describeWaitEnd(timeoutMicros));
    }
  }

  private boolean isStallReportable() {
    if (context.queue().isHalted() || cluster.excuseStallByDamage()) {
      return false;
    }
    // The bound counts only time without faults.
    boolean slowed = cluster.getSlowCallEndMicros() > startMicros;
    restartRequired |= slowed;
    return !slowed;
  }

  /**
   * Returns whether a stall was reported that no restart is expected to cure. A mask may excuse it.
   */
  boolean hasLastingStall() {
    return lastingStall;
  }

  /** Describes how the last wait ended. */
  String describeWaitEnd(long timeoutMicros) {
    return livelocked ? LIVELOCK_DETAIL : formatTimeout(timeoutMicros);
  }

  static String formatTimeout(long timeoutMicros) {
    return " within " + timeoutMicros / ValueType.SECOND + " s of virtual time without faults";
  }

  /** Ends the incarnation of {@code stalledNode}, or else of the first node, as stalled. */
  void failNode(@Nullable ClusterNode stalledNode, String problem, String detail) {
    failNode(stalledNode, problem, detail, false);
  }

  private void failNode(
      @Nullable ClusterNode stalledNode,
      String problem,
      String detail,
      boolean replicationStalled) {
    if (cluster.getNetwork().hasSlowTransmissionSince(getWindowStartMicros())) {
      lastingStall = true;
      recorder
          .getStatistics()
          .setUndecidedStall(
              "%s, but one message takes a heartbeat interval or more at a network.bandwidth of %s; raise the bandwidth, or lower snapshot.chunk_bytes and traffic.value_bytes"
                  .formatted(
                      problem,
                      EnvironmentSettings.BANDWIDTH
                          .getType()
                          .format(context.getSetting(EnvironmentSettings.BANDWIDTH))));
      return;
    }
    ClusterNode node = Objects.requireNonNullElse(stalledNode, cluster.getNode(0));
    node.start();
    // An I/O error excuses this incarnation's stall, but not the next incarnation's.
    restartRequired |= node.hasInjectedError();
    lastingStall |= !node.hasInjectedError();
    List<Incarnation> peers = new ArrayList<>();
    group.selectNodes(Nodes.LEADER).forEach(leader -> leader.withIncarnation(peers::add));
    cluster.getNodes().forEach(peer -> peer.withIncarnation(peers::add));
    StallDiagnosis diagnosis =
        new StallDiagnosis(new FailureCause(problem + detail, problem), getWindowStartMicros());
    if (replicationStalled) {
      cluster.getNodes().stream()
          .filter(peer -> group.getLeaderTerm(peer) == 0)
          .forEach(follower -> follower.withIncarnation(diagnosis::ignoreOutlivedExceptions));
    }
    String protocolMechanism =
        replicationStalled
            ? ReplicationDiagnosis.describeStall(group, validator, node, getWindowStartMicros())
            : "";
    if (node.isRunning() || !node.hasInjectedError()) {
      node.failIncarnation(
          Event.FailureKind.STALLED,
          incarnation -> diagnosis.explainStall(incarnation, peers, protocolMechanism));
    }
  }

  /** Like {@link #failNode}, for a {@code problem} that any stage of the protocol may cause. */
  void failReplication(@Nullable ClusterNode stalledNode, String problem, String detail) {
    failNode(stalledNode, problem, detail, true);
  }

  /** Returns the middle of the last wait. What follows it repeats, and is no effect of a fault. */
  private long getWindowStartMicros() {
    return (waitStartMicros + context.queue().getNowMicros()) / 2;
  }
}
