package io.crashpoint.simulator.liveness;

import io.crashpoint.sandbox.loops.SlowLoops;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.run.WorkBudget;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The wait of every progress check. It alone decides whether a lack of progress is a stall, and so
 * accounts for each limit of the simulation:
 *
 * <ul>
 *   <li>The timeout starts again while nodes work off the commands that existed at the start.
 *   <li>A livelock ends the wait once it has exhausted every extension of the {@link WorkBudget}.
 *   <li>Endless elections or large transfers end the wait at their {@link RepetitionLimit}, and it
 *       also ends after a long time in which nothing is stored or transferred.
 *   <li>Links start unsaturated and unpaced. A bandwidth that is too low leaves the wait undecided.
 *   <li>If {@link SlowLoops} may explain the delay, the wait is repeated at processor speed.
 * </ul>
 */
final class ProgressWait {
  static final String LIVELOCK_DETAIL =
      " before a livelock without faults exhausted the run's work budget";

  private final RunContext context;
  private final EventQueue queue;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final WorkBudget budget;
  private final LivenessBounds bounds;
  private Nodes healthyNodes = Nodes.ALL;
  private long startMicros;
  private boolean livelocked;

  /** The limit that has ended the last attempt before its timeout, or null. */
  private @Nullable String earlierLimit;

  ProgressWait(RunContext context, ConsensusGroup group, WorkBudget budget) {
    this.context = context;
    this.group = group;
    this.budget = budget;
    queue = context.queue();
    cluster = group.getCluster();
    bounds = new LivenessBounds(context, group.getValidator());
    startMicros = queue.getNowMicros();
  }

  LivenessBounds getBounds() {
    return bounds;
  }

  /** Only {@code nodes} are restarted during later waits. */
  void setHealthyNodes(Nodes nodes) {
    healthyNodes = nodes;
  }

  /** Judges one {@link #tryUntil}, with the bound for what the run has done so far. */
  WaitResult waitUntil(BooleanSupplier condition, Runnable action) {
    return waitUntil(condition, action, bounds.getBoundMicros());
  }

  WaitResult waitUntil(BooleanSupplier condition, Runnable action, long timeoutMicros) {
    return judgeAttempt(() -> tryUntil(condition, action, timeoutMicros), timeoutMicros);
  }

  /**
   * Runs {@code attempt}, which returns whether the cluster progressed, once or twice.
   *
   * @param timeoutMicros the time that the attempt allows, for the description of a stall
   */
  WaitResult judgeAttempt(BooleanSupplier attempt, long timeoutMicros) {
    SlowLoops loops = context.sandbox().getRunState().getSlowLoops();
    if (context.confirmAttempt(attempt)) {
      return WaitResult.COMPLETED;
    }
    long windowStartMicros = (startMicros + queue.getNowMicros()) / 2;
    String doubt =
        cluster.getNetwork().hasSlowTransmissionSince(windowStartMicros)
            ? describeLowBandwidth()
            : loops.describeUndecidedLoop();
    if (doubt != null) {
      return new WaitResult(WaitResult.Status.UNDECIDED, ", but " + doubt, windowStartMicros);
    }
    String detail = describeLimit(timeoutMicros);
    String loop = loops.getRepeatingLoop();
    return new WaitResult(
        WaitResult.Status.STALLED,
        loop == null ? detail : detail + "; a loop in " + loop + " repeats its state",
        windowStartMicros);
  }

  private String describeLimit(long timeoutMicros) {
    if (livelocked) {
      return LIVELOCK_DETAIL;
    }
    return " within "
        + Objects.requireNonNullElse(
            earlierLimit, timeoutMicros / ValueType.SECOND + " s of virtual time")
        + " without faults";
  }

  private String describeLowBandwidth() {
    return "one message takes a heartbeat interval or more at a network.bandwidth of %s; raise the bandwidth, or lower snapshot.chunk_bytes and traffic.value_bytes"
        .formatted(
            EnvironmentSettings.BANDWIDTH
                .getType()
                .format(context.getSetting(EnvironmentSettings.BANDWIDTH)));
  }

  /**
   * Restarts nodes that are down and runs {@code action}, each heartbeat interval, until {@code
   * condition} holds. A result of false is no verdict.
   */
  boolean tryUntil(BooleanSupplier condition, Runnable action, long timeoutMicros) {
    return attemptWait(condition, action, timeoutMicros, /* underLoad= */ false);
  }

  /** Like {@link #tryUntil}, but new writes make every disk grow, so that shows no download. */
  void tryUnderLoad(BooleanSupplier condition, Runnable action, long timeoutMicros) {
    attemptWait(condition, action, timeoutMicros, /* underLoad= */ true);
  }

  private boolean attemptWait(
      BooleanSupplier condition, Runnable action, long timeoutMicros, boolean underLoad) {
    refillBudget();
    earlierLimit = null;
    if (condition.getAsBoolean()) {
      return true;
    }
    startMicros = queue.getNowMicros();
    cluster.getNetwork().renewLinkCredits();
    Backlog backlog =
        new Backlog(
            context,
            budget.getProgress(),
            bounds.getLastIndex(group.resolveNodes(Nodes.ALL)),
            timeoutMicros / 3);
    long idleBoundMicros = bounds.getIdleBoundMicros();
    long startTerm =
        cluster.getNodes().stream()
            .mapToLong(this::getLastTerm)
            .reduce(group.getHighestLeaderTerm(), Math::max);
    RepetitionLimit elections =
        new RepetitionLimit(
            RepetitionLimit.MAX_ELECTION_COUNT,
            Math.min(bounds.getBaseBoundMicros(), idleBoundMicros),
            startMicros,
            group.getElectionCount());
    RepetitionLimit transfers =
        new RepetitionLimit(
            RepetitionLimit.MAX_TRANSFER_COUNT,
            bounds.getMinBoundMicros() + bounds.getBacklogMicros(),
            startMicros,
            cluster.getNetwork().countRepeatedTransfers());
    Runnable poll =
        () -> {
          List<ClusterNode> nodes = group.selectNodes(healthyNodes);
          nodes.forEach(ClusterNode::start);
          if (elections.isHalfReached() || transfers.isHalfReached()) {
            backlog.startDiskSampling();
          }
          boolean progressed =
              backlog.sampleProgress(() -> underLoad ? List.of() : sampleDisks(nodes, startTerm));
          elections.addSample(queue.getNowMicros(), group.getElectionCount(), progressed);
          transfers.addSample(
              queue.getNowMicros(), cluster.getNetwork().countRepeatedTransfers(), progressed);
          if (progressed) {
            budget.clearTransferDebts();
          }
          earlierLimit = findEarlierLimit(elections, transfers, idleBoundMicros);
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
            () -> earlierLimit != null || condition.getAsBoolean(),
            deadlineMicros - queue.getNowMicros());
      } while (resumeAfterExhaustion(blocked));

    } while (!condition.getAsBoolean()
        && !livelocked
        && earlierLimit == null
        && !queue.isHalted()
        && backlog.isShrinking());
    return condition.getAsBoolean();
  }

  private @Nullable String findEarlierLimit(
      RepetitionLimit elections, RepetitionLimit transfers, long idleBoundMicros) {
    if (elections.isReached()) {
      return RepetitionLimit.MAX_ELECTION_COUNT + " elections";
    }
    if (transfers.isReached()) {
      return RepetitionLimit.MAX_TRANSFER_COUNT + " transfers of a snapshot";
    }
    long idleMicros = queue.getNowMicros() - Math.max(startMicros, queue.getLastTransferMicros());
    return idleMicros > idleBoundMicros
        ? idleBoundMicros / ValueType.SECOND + " s without a storage call or a chunk, and"
        : null;
  }

  private long getLastTerm(ClusterNode node) {
    return group.getValidator().getNodeView(node.getId()).lastTerm();
  }

  /**
   * A node with an entry of a term after {@code startTerm} needs no snapshot; elections fill its
   * disk.
   */
  private List<DiskGrowth.Sample> sampleDisks(List<ClusterNode> nodes, long startTerm) {
    return nodes.stream()
        .filter(ClusterNode::isRunning)
        .map(
            node ->
                new DiskGrowth.Sample(
                    node.getId(),
                    group.getAppliedCommandIndex(node),
                    getLastTerm(node) <= startTerm,
                    () -> node.measureUsage().byteCount()))
        .toList();
  }

  /**
   * Resumes the run, and returns whether it had exhausted a budget without confirming a livelock.
   *
   * @param faultActive whether a fault was active during that budget, which then does not count
   */
  private boolean resumeAfterExhaustion(boolean faultActive) {
    return (!faultActive && budget.extendBudget()) || (refillBudget() && faultActive);
  }

  /** Returns whether a livelock had exhausted the budget. */
  private boolean refillBudget() {
    livelocked = queue.isWorkLimitExceeded();
    budget.refillBudget();
    return livelocked;
  }

  /** Returns whether a slow call, a pause or a disk stall that began earlier still lasts. */
  boolean isAnyNodeBlocked() {
    long nowMicros = queue.getNowMicros();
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
      tryUntil(() -> !isAnyNodeBlocked(), () -> {}, bounds.getBoundMicros());
    }
  }
}
