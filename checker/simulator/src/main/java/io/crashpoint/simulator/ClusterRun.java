package io.crashpoint.simulator;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.client.ClientProcesses;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterRestore;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.liveness.FullDiskCheck;
import io.crashpoint.simulator.liveness.PromotionCheck;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.restore.Operator;
import io.crashpoint.simulator.restore.RestoreSteps;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.step.GroupSteps;
import io.crashpoint.simulator.step.StepRunner;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.simulator.workload.PaddingIndex;
import io.crashpoint.simulator.workload.ReplayCheck;
import io.crashpoint.simulator.workload.RestartTraffic;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One cluster's part of a run, with its clients and checks. A restore begins the next part. */
final class ClusterRun {
  final Recorder recorder;
  final ConsensusGroup group;

  private final RunContext context;
  private final @Nullable ClusterRun earlier;
  private final Operator operator;
  private final PaddingIndex paddingIndex;
  private final Clients clients;
  private final RestoreSteps restoreSteps;
  private final StepRunner runner;
  private final List<ReplayCheck> replays = new ArrayList<>();
  private final @Nullable GroupSteps groupSteps;

  ClusterRun(RunContext context, Recorder recorder) {
    this(context, recorder, new Cluster(context, recorder), null);
  }

  private ClusterRun(
      RunContext context, Recorder recorder, Cluster cluster, @Nullable ClusterRun earlier) {
    this.context = context;
    this.recorder = recorder;
    this.earlier = earlier;
    group = cluster.addFirstGroup();
    paddingIndex = earlier == null ? new PaddingIndex(context) : earlier.paddingIndex;
    boolean hosted = context.scenario().settings().hasSeveralGroups();
    if (!hosted) {
      FullDiskCheck.attachToRun(context, group);
    }
    clients = attachGroup(group);
    if (earlier != null) {
      clients.continueCallIds(earlier.clients);
    }
    RestartTraffic.attachToRun(context, group, clients);
    operator = earlier == null ? new Operator() : earlier.operator;
    restoreSteps = new RestoreSteps(context, group, operator);
    runner = new StepRunner(context, group, clients, recorder, restoreSteps);

    groupSteps = hosted ? new GroupSteps(context, recorder, runner, this::attachGroup) : null;
  }

  /** Attaches the checks that every group has, and returns its clients. */
  private Clients attachGroup(ConsensusGroup added) {
    paddingIndex.observeTrace(added.getTrace());
    PromotionCheck.attachToRun(added.getContext(), added);
    Clients addedClients = new Clients(added.getContext(), added);
    if (context.getWorkload() != null) {
      replays.add(new ReplayCheck(added.getContext(), added, addedClients, recorder));
    }
    return addedClients;
  }

  void startNodes() {
    group.startReplicas(context.scenario().settings().getInitialVoters());
    if (groupSteps != null) {
      groupSteps.createInitialGroups();
    }
  }

  /** Runs {@code step}, and returns the part that the next step belongs to. */
  ClusterRun runStep(Step step, int stepIndex) {
    if (groupSteps != null) {
      groupSteps.runStep(step, stepIndex);
      return this;
    }
    runner.runStep(step, stepIndex);
    ClusterRestore restore = restoreSteps.getRestore();
    if (restore == null || context.queue().isHalted()) {
      return this;
    }
    Recorder nextRecorder = new Recorder(restore.context(), recorder);
    Cluster nextCluster = restore.createCluster(group.getCluster(), nextRecorder);
    ClusterRun next = new ClusterRun(restore.context(), nextRecorder, nextCluster, this);
    next.startNodes();
    return next;
  }

  /** Judges what the last step observed last. */
  void finishChecks() {
    replays.forEach(ReplayCheck::runPendingChecks);
  }

  /** Describes the first scripted step that had to complete and did not; null if there is none. */
  @Nullable String finishSteps() {
    operator.disarmFaults(group.getCluster().getFaultInjector());
    String earlierStep = earlier == null ? null : earlier.finishSteps();
    return earlierStep == null ? runner.describeIncompleteStep() : earlierStep;
  }

  /** Returns the mechanism of the first violation of linearizability, or "". */
  String describeAnomaly() {
    ClientProcesses processes = clients.getProcesses();
    return processes == null ? "" : processes.describeAnomaly();
  }

  void releaseResources() {
    group.getCluster().releaseResources();
    replays.forEach(ReplayCheck::releaseResources);
    if (earlier != null) {
      earlier.releaseResources();
    }
  }
}
