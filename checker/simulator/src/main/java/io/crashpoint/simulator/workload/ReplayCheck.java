package io.crashpoint.simulator.workload;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.simulator.application.Bytes;
import io.crashpoint.simulator.application.Observation;
import io.crashpoint.simulator.application.Observation.CommandGiven;
import io.crashpoint.simulator.application.Observation.QueryAnswered;
import io.crashpoint.simulator.application.Observation.QueryRepeated;
import io.crashpoint.simulator.application.Observation.StateReached;
import io.crashpoint.simulator.application.ReplayHistory;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.application.WorkloadProblem;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.cluster.WorkloadMonitor;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares each node's workload state, and each result, with a {@link ReferenceInstance} that
 * applies each committed command once.
 *
 * <p>A query's result must be that of the reference at the index at which the node answered. The
 * rule {@code stale-read} bounds that index, so the log's order is a linearization.
 */
public final class ReplayCheck implements WorkloadMonitor {
  private record PendingCheck(
      ClusterNode node, WorkloadObligation obligation, Observation observation) {}

  private final RunContext context;
  private final ConsensusGroup group;
  private final Recorder recorder;
  private final @Nullable ServiceClients clients;
  private final ReplayHistory history = new ReplayHistory();
  private final NavigableMap<Long, CommandGiven> commandsByIndex = new TreeMap<>();
  private final Map<Long, Long> flushedIndexesByDiskId = new HashMap<>();
  private final Map<Long, Long> highestFlushedIndexesByDiskId = new HashMap<>();
  private final Queue<PendingCheck> pendingChecks = new ArrayDeque<>();
  private final ReferenceInstance reference;

  /** Answers the queries at indexes that {@link #reference} has passed. */
  private @Nullable ReferenceInstance laggingReference;

  /** Starts to check the nodes of {@code group}, in a run that has a workload. */
  public ReplayCheck(RunContext context, ConsensusGroup group, Clients traffic, Recorder recorder) {
    this.context = context;
    this.group = group;
    this.recorder = recorder;
    reference = new ReferenceInstance(context, history::addState);
    clients = traffic.startServiceClients(this, history);
    group.setWorkloadMonitor(this);
  }

  public void releaseResources() {
    reference.releaseResources();
    if (laggingReference != null) {
      laggingReference.releaseResources();
    }
  }

  /** Returns false once synced data is damaged, since a snapshot spreads the damage. */
  boolean isEnabled() {
    return !group.getCluster().isAnyNodeCorrupted();
  }

  @Override
  public WorkloadObligation getObligation(ClusterNode node) {
    long diskId = group.getDiskId(node);
    return isEnabled()
        ? new WorkloadObligation(
            history,
            highestFlushedIndexesByDiskId.getOrDefault(diskId, 0L),
            flushedIndexesByDiskId.getOrDefault(diskId, 0L))
        : WorkloadObligation.NONE;
  }

  @Override
  public void observeWorkload(ClusterNode node, Observation observation) {
    if (observation instanceof Observation.FlushCompleted flush) {
      flushedIndexesByDiskId.put(group.getDiskId(node), flush.index());
      highestFlushedIndexesByDiskId.merge(group.getDiskId(node), flush.index(), Math::max);
    } else if (observation instanceof Observation.GoalsReached goals) {
      recordGoals(goals.names());
    } else if (observation instanceof Observation.SnapshotWritten snapshot) {
      context.startedSteps().recordWorkloadBytes(snapshot.byteCount());
      recorder.getBudget().updateCapacity();
    } else {
      // The reference needs a task of its own.
      if (pendingChecks.isEmpty()) {
        context.queue().scheduleAfter(0, this::runPendingChecks);
      }
      pendingChecks.add(new PendingCheck(node, getObligation(node), observation));
      if (observation instanceof Observation.RestoreStarted) {
        flushedIndexesByDiskId.remove(group.getDiskId(node));
      }
    }
  }

  /** Judges the observations so far. It must also run after the last step. */
  public void runPendingChecks() {
    for (PendingCheck check = pendingChecks.poll(); check != null; check = pendingChecks.poll()) {
      if (check.observation() instanceof CommandGiven given) {
        replayCommand(check.node(), given);
      } else if (isEnabled() && check.observation() instanceof QueryAnswered answer) {
        checkAnswer(check.node(), answer);
      } else if (isEnabled() && check.observation() instanceof QueryRepeated repeated) {
        checkRepeatedQuery(check.node(), repeated);
      } else if (isEnabled()) {
        checkObservation(check);
      }
    }
    if (clients != null) {
      clients.deliverCommandResults();
    }
  }

  private void replayCommand(ClusterNode node, CommandGiven given) {
    if (given.index() > reference.getGivenIndex()) {
      commandsByIndex.put(given.index(), given);
      history.recordCommand(given.index());
      reference.applyCommand(given);
      if (clients != null) {
        clients.recordCommand(node, given);
      }
    }
  }

  private void checkObservation(PendingCheck check) {
    if (check.observation() instanceof StateReached state) {
      recordPrecondition(Precondition.WORKLOAD_REPLAY);
      recordPrecondition(Precondition.WORKLOAD_INVARIANTS);
      if (state.result() != null) {
        recordPrecondition(Precondition.WORKLOAD_RESULT);
      }
      if (!reference.isIdle() && !history.hasReached(state)) {
        reference.resumeOperations();
      }
      if (reference.getFailure() != null || (!reference.isIdle() && !history.hasReached(state))) {
        reportUnfinishedReplay(check.node(), reference, state.operation().formatSite());
        return;
      }
    }
    WorkloadProblem problem = check.obligation().findProblem(check.observation());
    if (problem != null) {
      reportProblem(check.node(), problem);
    }
  }

  private void checkAnswer(ClusterNode node, QueryAnswered answer) {
    Bytes query = Objects.requireNonNull(clients).findQuery(answer.callId());
    if (query != null && checkQueryResult(node, query, answer.appliedIndex(), answer.result())) {
      clients.deliverQueryResult(node, answer);
      group.getCluster().getNodes().stream()
          .map(group::findReplica)
          .filter(Objects::nonNull)
          .forEach(replica -> replica.repeatQuery(query, answer.appliedIndex()));
    }
  }

  /** A comparison at an earlier index may replay all commands, so only a restore gets one. */
  private void checkRepeatedQuery(ClusterNode node, QueryRepeated repeated) {
    if (repeated.followsRestore() || repeated.appliedIndex() >= reference.getGivenIndex()) {
      checkQueryResult(node, repeated.query(), repeated.appliedIndex(), repeated.result());
    }
  }

  /** Returns whether the reference gives {@code result} at {@code index}, or else reports it. */
  private boolean checkQueryResult(ClusterNode node, Bytes query, long index, Bytes result) {
    recordPrecondition(Precondition.WORKLOAD_QUERY);
    ReferenceInstance instance = getReferenceAt(index);
    Bytes expected = instance.executeQuery(query);
    if (expected == null) {
      reportUnfinishedReplay(node, instance, "after query");
    } else if (!expected.equals(result)) {
      reportProblem(
          node,
          WorkloadProblem.createWrongResult(
              ReplayHistory.describeResults("the query " + query, index, result, expected),
              "result of a query"));
    }
    return result.equals(expected);
  }

  /** A node may answer before it has applied what another has, if no reply has revealed that. */
  private ReferenceInstance getReferenceAt(long index) {
    if (index >= reference.getGivenIndex()) {
      return reference;
    }
    if (laggingReference != null && laggingReference.getGivenIndex() > index) {
      laggingReference.releaseResources();
      laggingReference = null;
    }
    if (laggingReference == null) {
      laggingReference = new ReferenceInstance(context, state -> {});
    }
    commandsByIndex
        .subMap(laggingReference.getGivenIndex(), false, index, true)
        .values()
        .forEach(laggingReference::applyCommand);
    return laggingReference;
  }

  private void reportUnfinishedReplay(ClusterNode node, ReferenceInstance instance, String site) {
    FailureCause failure = instance.getFailure();
    if (failure == null && !context.queue().isHalted()) {
      String stall = "the replay of the committed commands did not finish an operation";
      node.failIncarnation(
          Event.FailureKind.STALLED, incarnation -> new FailureCause(stall, stall));
    } else if (failure != null) {
      reportProblem(
          node,
          WorkloadProblem.createDivergence(
              site + ", the replay of the committed commands failed: " + failure.reason(),
              "workload state " + site));
    }
  }

  void reportProblem(ClusterNode node, WorkloadProblem problem) {
    if (!context.queue().isHalted()) {
      group.activateGroup();
      node.start();
      node.failIncarnation(
          problem.kind(),
          incarnation -> FailureCause.create(problem, context.target(), context.scenario()));
    }
  }

  void recordPrecondition(Precondition precondition) {
    group.getValidator().recordPrecondition(precondition);
  }

  void recordGoals(Collection<String> names) {
    String prefix = Objects.requireNonNull(context.getWorkload()).getName() + "/";
    names.forEach(name -> recorder.getStatistics().recordWorkloadGoal(prefix + name));
  }
}
