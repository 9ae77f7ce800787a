package io.crashpoint.simulator.restore;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.Cluster;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ClusterRestore;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.fault.RestoredDisk;
import io.crashpoint.simulator.network.Network;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.Capability;
import io.crashpoint.target.optional.BackupTools.Feature;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs the steps of backups and restores on one cluster. */
public final class RestoreSteps {
  private static final int OLD_MESSAGE_COUNT = 32;

  private final RunContext context;
  private final ConsensusGroup group;
  private final Cluster cluster;
  private final Operator operator;
  private final ToolRunner tools;
  private final BackupSteps backups;
  private final RandomStream random;
  private @Nullable ClusterRestore restore;

  public RestoreSteps(RunContext context, ConsensusGroup group, Operator operator) {
    this.context = context;
    this.group = group;
    cluster = group.getCluster();
    this.operator = operator;
    tools = new ToolRunner(context, group, operator);
    backups = new BackupSteps(context, group, operator, tools);
    random = context.createRandom("backups", context.scenario().settings().getClusterNumber());
  }

  /** Returns the restore that has ended this cluster's part of the run, or null. */
  public @Nullable ClusterRestore getRestore() {
    return restore;
  }

  /** Returns why {@code step} is incomplete, or null. */
  public @Nullable String runStep(Step.Restoring step, int stepIndex) {
    String cause = BackupSupport.findUnsupportedCause(context, cluster);
    cause = cause == null ? dispatchStep(step, stepIndex) : cause;
    if (cause != null && step instanceof Step.RestoreFault) {
      cluster.getFaultInjector().recordSkippedStep(step, stepIndex, cause);
      return null;
    }
    return cause;
  }

  private @Nullable String dispatchStep(Step.Restoring step, int stepIndex) {
    if (step instanceof Step.BackUp backup) {
      return backups.saveOnlineBackup(backup, random);
    } else if (step instanceof Step.Export export) {
      return backups.exportDirectories(export);
    } else if (step instanceof Step.Restore restoreStep) {
      return restoreCluster(restoreStep);
    } else if (step instanceof Step.DeliverOld delivery) {
      return deliverOldMessages(delivery);
    } else if (step instanceof Step.ReturnOldDisk fault) {
      return returnOldDisk(fault, stepIndex);
    } else if (step instanceof Step.DamageBackup && !tools.hasFeature(Feature.DAMAGE_DETECTION)) {
      return "the target's backup tools lack DAMAGE_DETECTION";
    }
    Step.RestoreFault fault = (Step.RestoreFault) step;
    operator.armFault(fault, stepIndex, group.resolveNodes(fault.nodes()));
    return null;
  }

  private @Nullable String restoreCluster(Step.Restore step) {
    long voters =
        step.voters().isEmpty() ? group.getSavedVoters() : group.resolveNodes(step.voters());
    if (!operator.backupSaved) {
      return "no backup had been saved";
    } else if (!isVoterCountSupported(Long.bitCount(voters))) {
      return "the target does not support a group of " + Long.bitCount(voters) + " voters";
    } else if (!step.survivors().isEmpty() && !canConnectClusters()) {
      return "survivors need CLUSTER_IDENTITY, and a target without sockets";
    }

    Map<Integer, DiskImage> oldImages = new TreeMap<>();
    group.selectNodes(Nodes.ALL).forEach(node -> oldImages.put(node.getId(), node.captureImage()));
    Map<Integer, DiskImage> images = new TreeMap<>();
    for (int voter : NodeSet.toArray(voters)) {
      DiskImage oldImage = oldImages.get(voter);
      ToolProcess.Result result =
          restoreVoter(
              voter,
              voters,
              step.inPlace() && oldImage != null && !oldImage.isDamaged() ? oldImage : null);
      if (!result.returned()) {
        return tools.reportFailure("restore", result);
      }
      InjectedFault powerLoss = tools.losePower(voter, result.image());
      cluster.reportRestoredDisk(new RestoredDisk(voter, powerLoss.disk(), result.calls()));
      images.put(voter, powerLoss.createImage());
    }

    operator.disarmFaults(cluster.getFaultInjector());
    operator.advanceWallClocks(context);
    operator.earlier = new Operator.EarlierCluster(cluster, oldImages);
    tools.recordAction(new Event.ClusterRestored(new Configuration(voters, 0, 0)));
    restore =
        new ClusterRestore(
            context.withDeployment(context.target(), tools.createRestoredScenario(voters)),
            images,
            group.resolveNodes(step.survivors()),
            canConnectClusters(),
            operator.getWallClockOffsetMillis());
    return null;
  }

  private boolean isVoterCountSupported(int count) {
    return count >= 3
        || (count > 0 && cluster.hasCapability(Capability.SMALL_GROUPS))
        || (count == 1 && cluster.hasCapability(Capability.SINGLE_VOTER));
  }

  private boolean canConnectClusters() {
    return tools.hasFeature(Feature.CLUSTER_IDENTITY)
        && !context.target().getTarget().usesSockets();
  }

  /** The operator empties a directory that the tool refuses, and fetches a refused backup again. */
  private ToolProcess.Result restoreVoter(int voter, long voters, @Nullable DiskImage oldImage) {
    long node = NodeSet.createSingleton(voter);
    ToolProcess.Call call = tools.createRestoreCall(voter, voters, operator.backup.openPath());
    if (oldImage != null) {
      ToolProcess.Result result = tools.repeatTool(node, oldImage, call, image -> {});
      if (result.returned() || result.hung()) {
        return result;
      }
    }
    DiskImage image = DiskImage.EMPTY;
    Operator.ArmedFault<Step.DamageBackup> damage =
        operator.pollFault(Step.DamageBackup.class, node);
    for (long count = damage == null ? 0 : damage.step().count(); count > 0; count--) {
      Path damagedFile = operator.backup.openDamagedPath(random);
      ToolProcess.Result result =
          ToolProcess.runTool(
              context,
              operator,
              cluster.getNode(voter),
              image,
              null,
              tools.createRestoreCall(voter, voters, damagedFile));
      if (result.returned() || result.hung()) {
        return result;
      }
      image = result.image();
    }
    return tools.repeatTool(node, image, call, interrupted -> {});
  }

  private @Nullable String deliverOldMessages(Step.DeliverOld step) {
    if (operator.earlier == null || !canConnectClusters()) {
      return "it needs an earlier restore, CLUSTER_IDENTITY, and a target without sockets";
    }
    Network network = operator.earlier.cluster().getNetwork();
    long nodes = group.resolveNodes(step.nodes());
    int packetCount = network.deliverDroppedPackets(nodes);
    for (int node : NodeSet.toArray(nodes)) {
      packetCount += network.redeliverPackets(node, OLD_MESSAGE_COUNT, Network.Chunks.RECENT);
    }
    return packetCount == 0 ? "there was no message to deliver" : null;
  }

  private @Nullable String returnOldDisk(Step.ReturnOldDisk step, int stepIndex) {
    if (operator.earlier == null
        || !tools.hasFeature(Feature.CLUSTER_IDENTITY)
        || !cluster.hasCapability(Capability.LOST_DISK_RECOVERY)) {
      return "it needs an earlier restore, CLUSTER_IDENTITY and LOST_DISK_RECOVERY";
    }
    for (ClusterNode node : group.selectNodes(step.nodes())) {
      DiskImage image = operator.earlier.imagesByNode().get(node.getId());
      if (image != null && !image.isDamaged()) {
        cluster.getDiskFaults().returnOldDisk(node, image, step, stepIndex);
        return null;
      }
    }
    return "none of its nodes has been started in both clusters, on an undamaged disk";
  }
}
