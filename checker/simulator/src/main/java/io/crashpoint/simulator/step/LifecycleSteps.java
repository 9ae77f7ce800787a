package io.crashpoint.simulator.step;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.sandbox.tcp.TcpHost;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Durations;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.deployment.BuildCompatibility;
import io.crashpoint.simulator.network.Network;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.workload.Clients;
import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the steps that change a node's process or machine. */
final class LifecycleSteps {
  private static final int STOP_ELECTION_TIMEOUTS = 20;
  private static final int RESET_ELECTION_TIMEOUTS = 4;

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Clients clients;
  private int damageCount;

  LifecycleSteps(RunContext context, ConsensusGroup group, Clients clients) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.clients = clients;
  }

  /** Returns why {@code step} is incomplete, or null. */
  @Nullable String runStep(Step.Lifecycle step) {
    if (step instanceof Step.Stop stop) {
      return stopNodes(stop);
    }
    if (step instanceof Step.DamageDisk) {
      return damageDisks(step.nodes());
    }
    if (step instanceof Step.ResetConnections reset) {
      return resetConnections(reset);
    }
    if (step instanceof Step.Upgrade) {
      return upgradeNodes(step.nodes());
    }
    if (step instanceof Step.Reconfigure change) {
      listMachines(step.nodes()).forEach(node -> node.getDeployment().changeSetting(change));
    } else {
      group.selectNodes(step.nodes()).forEach(node -> changeMachine(node, step));
    }
    return null;
  }

  private void changeMachine(ClusterNode node, Step.Lifecycle step) {
    if (step instanceof Step.JumpClock jump) {
      node.moveWallClock((jump.backward() ? -1 : 1) * jump.duration().toMillis());
    } else if (step instanceof Step.LimitDisk limit) {
      node.getLimits()
          .limitCapacity(node.measureUsage().byteCount() + limit.freeBytes(), limit.duration());
    } else if (step instanceof Step.LimitDescriptors limit) {
      node.getLimits()
          .limitDescriptors(
              node.measureUsage().descriptorCount() + limit.freeCount(), limit.duration());
    } else if (step instanceof Step.CallInRecovery calls) {
      node.setRecoveryAction(() -> callInRecovery(node, calls.count()));
    } else {
      throw new IllegalArgumentException("no case for step " + step.format());
    }
  }

  private @Nullable String damageDisks(Nodes selector) {
    if (context.scenario().settings().getDiskModel() != DiskModel.CORRUPT) {
      return "disk.model is not corrupt";
    }
    if (clients.getHighestAcknowledgedIndex() == 0) {
      return "no write was saved yet";
    }
    RandomStream random = context.createRandom("damage", damageCount++);
    boolean damaged = false;
    for (ClusterNode node : group.selectNodes(selector)) {
      Incarnation incarnation = node.findIncarnation();
      if (incarnation != null && incarnation.getDisk().damageFile(random.nextLong())) {
        node.getExits().markFileDamaged();
        damaged = true;
      }
    }
    return damaged ? null : "no running node had a synced file";
  }

  private @Nullable String resetConnections(Step.ResetConnections step) {
    List<TcpHost> hosts =
        group.selectNodes(step.nodes()).stream().map(ClusterNode::getTcpHost).toList();
    if (step.afterBytes() == 0) {
      return hosts.stream().mapToInt(TcpHost::resetConnections).sum() == 0
          ? "there was no TCP connection"
          : null;
    }
    hosts.forEach(host -> host.armReset(step.afterBytes()));
    boolean reset =
        context
            .queue()
            .runUntil(
                () -> hosts.stream().noneMatch(TcpHost::isResetArmed),
                context.getElectionTimeouts(RESET_ELECTION_TIMEOUTS));
    hosts.forEach(TcpHost::disarmReset);
    return reset ? null : "a node did not send more than after_bytes";
  }

  /** Includes the spares that have not started. */
  private List<ClusterNode> listMachines(Nodes selector) {
    return Arrays.stream(NodeSet.toArray(group.resolveNodes(selector)))
        .mapToObj(cluster::getNode)
        .toList();
  }

  private @Nullable String stopNodes(Step.Stop step) {
    Map<Boolean, List<ClusterNode>> nodesBySupport =
        group.selectNodes(step.nodes()).stream()
            .filter(node -> node.isRunning() && !node.isRestartMasked())
            .collect(
                Collectors.partitioningBy(
                    node ->
                        node.getRunningTarget().getCapabilities().contains(Capability.CLEAN_STOP)));
    if (!Objects.requireNonNull(nodesBySupport.get(false)).isEmpty()) {
      return "the target does not declare CLEAN_STOP";
    }
    List<BooleanSupplier> exits = new ArrayList<>();
    for (ClusterNode node : Objects.requireNonNull(nodesBySupport.get(true))) {
      int incarnationNumber = node.getIncarnationNumber();
      exits.add(() -> !node.isRunning() || node.getIncarnationNumber() != incarnationNumber);
      node.getExits()
          .requestStop(Durations.toMicros(step.downtime()), Durations.toMicros(step.linger()));
    }
    if (!step.awaited()) {
      return null;
    }
    BooleanSupplier exited = () -> exits.stream().allMatch(BooleanSupplier::getAsBoolean);
    long lingerMicros = Durations.toMicros(step.linger());
    BooleanSupplier idleTimeout = context.createIdleTimeout(lingerMicros);
    context
        .queue()
        .runUntil(
            () -> exited.getAsBoolean() || idleTimeout.getAsBoolean(),
            context.getElectionTimeouts(STOP_ELECTION_TIMEOUTS)
                + context.getSnapshotTimeMicros()
                + lingerMicros);
    return exited.getAsBoolean() ? null : "a node did not exit";
  }

  /** Builds that cannot exchange messages are switched on all nodes at once, by a process kill. */
  private @Nullable String upgradeNodes(Nodes selector) {
    int buildNumber = Math.toIntExact(context.getSetting(ClusterSettings.UPGRADE_FROM));
    if (buildNumber == 0) {
      return "the run began on the build under test; set cluster.upgrade_from";
    }
    Target target = context.target().getTarget();
    Target earlierBuild = context.target().getEarlierBuilds().get(buildNumber - 1).getTarget();
    boolean rolling = BuildCompatibility.canExchangeMessages(earlierBuild, target);
    for (ClusterNode node : listMachines(rolling ? selector : Nodes.ALL)) {
      node.getDeployment().upgradeBuild();
      if (!rolling && node.getRunningTarget() != target) {
        node.getExits().killProcess();
      }
    }
    return null;
  }

  private void callInRecovery(ClusterNode node, long roundCount) {
    if (roundCount == 0 || !node.isRecovering()) {
      return;
    }
    group.getValidator().recordPrecondition(Precondition.INPUT_IN_RECOVERY);
    clients.callOnce(node, false);
    clients.callOnce(node, true);
    group.submitCall(node, TargetNode::requestSnapshot);
    cluster.getNetwork().redeliverPackets(node.getId(), 1, Network.Chunks.NONE);
    context
        .queue()
        .scheduleAfter(
            1 + context.getMicros(EnvironmentSettings.DISK_LATENCY) / 2,
            () -> callInRecovery(node, roundCount - 1));
  }
}
