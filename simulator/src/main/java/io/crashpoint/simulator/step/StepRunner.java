package io.crashpoint.simulator.step;

import io.crashpoint.model.TraceValidator;
import io.crashpoint.scenario.config.Situation;
import io.crashpoint.scenario.step.ChangeStage;
import io.crashpoint.scenario.step.Durations;
import io.crashpoint.scenario.step.Nodes;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.RollbackGuard;
import io.crashpoint.simulator.fault.FaultInjector;
import io.crashpoint.simulator.liveness.LivenessCheck;
import io.crashpoint.simulator.network.Network;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.recording.Recorder;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.NodeSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs the steps of a scenario on a cluster. Every wait has a timeout in virtual time. */
public final class StepRunner {

  private static final long MAX_WAIT_MICROS = Long.MAX_VALUE / 4;

  private final RunContext context;
  private final EventQueue queue;
  private final Cluster cluster;
  private final Clients clients;
  private final Recorder recorder;
  private final TraceValidator validator;
  private final long heartbeatMicros;
  private boolean diskLost;

  /** The started nodes that some voter change has left out. */
  private long removedNodes;

  public StepRunner(RunContext context, Cluster cluster, Clients clients, Recorder recorder) {
    this.context = context;
    this.cluster = cluster;
    this.clients = clients;
    this.recorder = recorder;
    queue = context.queue();
    validator = recorder.getValidator();
    heartbeatMicros = context.getMicros(Setting.HEARTBEAT_INTERVAL);
  }

  public void runStep(Step step, int stepIndex) {
    if (step instanceof Step.Targeted targeted) {
      if (targeted.nodes().leader()) {
        waitForLeader();
      }
      runTargetedStep(targeted, stepIndex);
    } else if (step instanceof Step.Write write) {
      runWrites(write.count(), write.awaited());
    } else if (step instanceof Step.Wait wait) {
      queue.runUntil(() -> false, Durations.toMicros(wait.duration()));
    } else if (step instanceof Step.ChangeVoters change) {
      changeVoters(excludeRemovedNodes(change.to().named()), change.until());
    } else if (step instanceof Step.Block block) {
      cluster
          .getNetwork()
          .blockLinks(cluster.resolveNodes(block.from()), cluster.resolveNodes(block.to()));
    } else if (step instanceof Step.Fill) {
      new FullSizeFiller(
              context, cluster, recorder.getStatistics(), filler -> runStep(filler, stepIndex))
          .fillRun();
    } else if (step instanceof Step.Settle) {
      new LivenessCheck(context, cluster, clients, validator).checkLiveness();
    } else {
      throw new IllegalArgumentException("no case for step " + step.format());
    }
  }

  private void runTargetedStep(Step.Targeted step, int stepIndex) {
    long nodes = cluster.resolveNodes(step.nodes());
    List<ClusterNode> selected = cluster.selectNodes(step.nodes());
    Network network = cluster.getNetwork();
    if (step instanceof Step.Burst burst) {
      selected.forEach(
          node ->
              LongStream.range(0, burst.count()).forEach(index -> clients.callOnce(node, false)));
    } else if (step instanceof Step.CatchUp) {
      waitForCatchUp(selected);
    } else if (step instanceof Step.Elect) {
      electLeader(nodes, step.nodes().all());
    } else if (step instanceof Step.Transfer) {
      transferLeadership(nodes);
    } else if (step instanceof Step.Snapshot snapshot) {
      takeSnapshots(selected, snapshot.awaited());
    } else if (step instanceof Step.Isolate) {
      network.isolateNodes(nodes);
    } else if (step instanceof Step.Heal) {
      network.healNodes(nodes);
    } else if (step instanceof Step.Redeliver redeliver) {
      selected.forEach(node -> network.redeliverPackets(node.getId(), redeliver.count(), true));
    } else if (step instanceof Step.Pause pause) {
      forEachIncarnation(
          selected, incarnation -> incarnation.getScheduler().pauseUntil(getEndMicros(pause)));
    } else if (step instanceof Step.StallDisk stall) {
      forEachIncarnation(
          selected,
          incarnation ->
              incarnation.getScheduler().stallExecutors(stall.executor(), getEndMicros(stall)));
    } else if (step instanceof Step.Crash crash) {
      injectFault(nodes, crash, stepIndex);
    } else if (step instanceof Step.Restart) {
      selected.forEach(ClusterNode::start);
    } else if (step instanceof Step.LoseDisk || step instanceof Step.RollBackDisk) {
      loseDisk(selected, step, stepIndex);
    } else {
      throw new IllegalArgumentException("no case for step " + step.format());
    }
  }

  private static void forEachIncarnation(List<ClusterNode> nodes, Consumer<Incarnation> action) {
    nodes.forEach(node -> node.withIncarnation(action));
  }

  private long getEndMicros(Step.Suspending step) {
    return queue.getNowMicros() + Durations.toMicros(step.duration());
  }

  private void waitForLeader() {
    queue.runUntil(() -> cluster.getLeader() != null, context.getElectionTimeouts(6));
  }

  private void runWrites(long count, boolean wait) {
    clients.addOperations(count);
    if (wait) {
      queue.runUntil(clients::isIdle, MAX_WAIT_MICROS);
    }
  }

  private void waitForCatchUp(List<ClusterNode> nodes) {
    long commandIndex = validator.getLastSavedCommandIndex();
    waitForLeader();
    for (ClusterNode node : nodes) {
      queue.runUntil(
          () -> node.getAppliedCommandIndex() >= commandIndex || !canCatchUp(node),
          context.getElectionTimeouts(8) + context.getSnapshotTimeMicros());
    }
  }

  private boolean canCatchUp(ClusterNode node) {
    ClusterNode leader = cluster.getLeader();
    return NodeSet.contains(LivenessCheck.getMembers(validator), node.getId())
        && (leader == null || cluster.getNetwork().isConnected(leader.getId(), node.getId()));
  }

  /**
   * Steers an election with message loss alone, so it works for any library and breaks no
   * assumption.
   */
  private void electLeader(long candidates, boolean newTerm) {
    ClusterNode current = cluster.getLeader();
    if (!newTerm && current != null && NodeSet.contains(candidates, current.getId())) {
      return;
    }
    long previousTerm = cluster.getHighestLeaderTerm();
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                switch (packet.message().kind()) {
                  case PRE_VOTE_REQUEST, VOTE_REQUEST ->
                      !NodeSet.contains(candidates, packet.sender());
                  case PRE_VOTE_RESPONSE, VOTE_RESPONSE -> false;
                  default -> cluster.getNode(packet.sender()).getLeaderTerm() != 0;
                });
    queue.runUntil(
        () -> cluster.getHighestLeaderTerm() > previousTerm, context.getElectionTimeouts(8));
    cluster.getNetwork().setDropFilter(packet -> false);
  }

  private void transferLeadership(long successors) {
    if (!context.target().getTarget().getCapabilities().contains(Capability.LEADERSHIP_TRANSFER)) {
      electLeader(successors, false);
      return;
    }
    ClusterNode leader = cluster.getLeader();
    if (leader != null && successors != 0) {
      leader.submitCall(
          library -> library.transferLeadership(Long.numberOfTrailingZeros(successors)));
    }
  }

  /**
   * Where a removed node must not return, no change names it again. If too few voters would remain,
   * the change names every node that is still eligible.
   */
  private long excludeRemovedNodes(long voters) {
    if (context.target().getTarget().getCapabilities().contains(Capability.REJOIN_AFTER_REMOVAL)) {
      return voters;
    }
    long startedNodes = 0;
    for (ClusterNode node : cluster.getNodes()) {
      startedNodes |= node.wasStarted() ? NodeSet.createSingleton(node.getId()) : 0;
    }
    long eligible = voters & ~removedNodes;
    if (Long.bitCount(eligible) < Math.min(3, Long.bitCount(voters))) {
      eligible |= startedNodes & ~removedNodes;
    }
    removedNodes |= startedNodes & ~eligible;
    return eligible;
  }

  private void changeVoters(long voters, ChangeStage stage) {
    if (!waitForRollbackDetection()) {
      return;
    }
    cluster.startNewNodes(voters);
    waitForLeader();
    Runnable request =
        () -> {
          ClusterNode leader = cluster.getLeader();
          if (leader != null) {
            leader.submitCall(library -> library.changeVoters(voters));
          }
        };
    long previousVoters = validator.getSavedConfiguration().voters();
    BooleanSupplier committed =
        () ->
            validator.getSavedConfiguration().voters() == voters
                && validator.getSavedConfiguration().outgoingVoters() == 0;
    BooleanSupplier reached =
        switch (stage) {
          case REQUESTED -> () -> true;
          case FIRST_APPENDED ->
              () ->
                  cluster.getLeader() == null
                      || validator.getNodeView(cluster.getLeader().getId()).configuration().voters()
                          != previousVoters;
          case FIRST_COMMITTED ->
              () -> validator.getSavedConfiguration().voters() != previousVoters;
          case COMMITTED -> committed;
        };
    if (stage == ChangeStage.REQUESTED) {
      request.run();
    }
    long timeout =
        stage == ChangeStage.FIRST_APPENDED
            ? context.getElectionTimeouts(1)
            : context.getElectionTimeouts(8) + context.getSnapshotTimeMicros();
    queue.repeatUntil(
        request,
        heartbeatMicros,
        () -> committed.getAsBoolean() || reached.getAsBoolean(),
        timeout);
  }

  /**
   * Lets each node apply what it knows to be committed, so that a snapshot right after a commit
   * covers that entry.
   */
  private void takeSnapshots(List<ClusterNode> nodes, boolean wait) {
    if (wait) {
      queue.runUntil(() -> false, 3 * context.getMicros(Setting.DISK_LATENCY));
    }
    long[] previousCounts = nodes.stream().mapToLong(ClusterNode::getSavedSnapshotCount).toArray();
    nodes.forEach(node -> node.submitCall(TargetNode::requestSnapshot));
    long deadline = queue.getNowMicros() + heartbeatMicros + context.getSnapshotTimeMicros();
    for (int index = 0; wait && index < nodes.size(); index++) {
      ClusterNode node = nodes.get(index);
      long previousCount = previousCounts[index];
      queue.runUntil(
          () -> node.getSavedSnapshotCount() > previousCount || !node.isRunning(),
          Math.max(0, deadline - queue.getNowMicros()));
    }
  }

  private void injectFault(long nodes, Step.Crash step, int stepIndex) {
    if (!step.isArmedFault()) {
      if (!isAnyNodeRunning(step.nodes())) {
        cluster
            .getFaultInjector()
            .recordSkippedStep(step, stepIndex, "none of its nodes was running");
      }
      cluster.crashNodes(step.nodes().plus(step.peers()), step.getEffect());
    } else {
      cluster.getFaultInjector().armStep(nodes, step, stepIndex);
    }
  }

  /**
   * No protocol survives the loss of a majority's disks, so this needs at least three voters and
   * happens once.
   */
  private void loseDisk(List<ClusterNode> nodes, Step step, int stepIndex) {
    FaultInjector injector = cluster.getFaultInjector();
    if (nodes.isEmpty()) {
      injector.recordSkippedStep(step, stepIndex, "none of its nodes had been started");
    } else if (diskLost) {
      injector.recordSkippedStep(step, stepIndex, "at most one disk is lost in a run");
    } else if (context.getSetting(Setting.VOTERS) < 3) {
      injector.recordSkippedStep(step, stepIndex, "cluster.voters is less than 3");
    } else if (step instanceof Step.LoseDisk loss) {
      diskLost = true;
      recorder.getStatistics().noteSituation(Situation.LOST_DISK, true);
      nodes.get(0).loseDisk(loss.olderCopy());
    } else if (queue.runUntil(
        () -> isRollbackDetectable(nodes.get(0)), context.getElectionTimeouts(2))) {
      diskLost = true;
      recorder.getStatistics().noteSituation(Situation.DISK_ROLLBACK, true);
      nodes.get(0).rollBackDisk();
    } else {
      injector.recordSkippedStep(
          step, stepIndex, "a peer had handled no response from the node's latest incarnation");
    }
  }

  private boolean isRollbackDetectable(ClusterNode node) {
    for (ClusterNode peer : cluster.getNodes()) {
      peer.updateWitnessState();
    }
    return cluster.getRollbackGuard().isRollbackDetectable(node.getId());
  }

  /** Waits until no rollback is pending; returns false on a timeout. */
  private boolean waitForRollbackDetection() {
    RollbackGuard guard = cluster.getRollbackGuard();
    return !guard.isRollbackPending()
        || queue.runUntil(() -> !guard.isRollbackPending(), context.getElectionTimeouts(8));
  }

  private boolean isAnyNodeRunning(Nodes nodes) {
    for (ClusterNode node : cluster.selectNodes(nodes)) {
      if (node.isRunning()) {
        return true;
      }
    }
    return false;
  }
}
