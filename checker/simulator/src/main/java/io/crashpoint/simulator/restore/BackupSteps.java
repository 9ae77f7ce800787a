package io.crashpoint.simulator.restore;

import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.state.Quorums;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.run.NodeTime;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.optional.BackupTools.Feature;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the steps that save a backup. Each method returns why its step is incomplete, or null. */
final class BackupSteps {
  private static final String DAMAGED = "a node may hold damaged data";

  private final RunContext context;
  private final ConsensusGroup group;
  private final Operator operator;
  private final ToolRunner tools;

  BackupSteps(RunContext context, ConsensusGroup group, Operator operator, ToolRunner tools) {
    this.context = context;
    this.group = group;
    this.operator = operator;
    this.tools = tools;
  }

  @Nullable String saveOnlineBackup(Step.BackUp step, RandomStream random) {
    String cause = BackupSupport.findNoOnlineBackupCause(context, group.getCluster());
    if (cause != null) {
      return cause;
    }
    if (step.nodes().leader() || step.nodes().all()) {
      group.waitForLeader();
    }
    Replica source = findSource(group.selectNodes(step.nodes()));
    if (source == null) {
      return "none of its nodes was running";
    }

    tools.recordAction(new Event.BackupStarted(false));
    BackupDownload download =
        new BackupDownload(
            context,
            source,
            context.getMicros(
                random.nextBoolean()
                    ? EnvironmentSettings.NETWORK_DELAY
                    : EnvironmentSettings.HEARTBEAT_INTERVAL));
    byte[] bytes = download.downloadBackup();
    boolean truncated = step.truncated() || !download.isComplete();
    if (group.getCluster().isAnyNodeCorrupted()) {
      return DAMAGED;
    } else if (bytes == null || context.queue().isHalted()) {
      return NodeSet.formatNode(source.getNodeId()) + " opened no backup";
    } else if (download.getReadFailure() != null
        && source.isAlive()
        && !group.getCluster().getNode(source.getNodeId()).hasInjectedError()) {
      String problem = "a read of an open backup failed without a fault";
      return tools.reportViolation(
          Event.FailureKind.TOOL_FAILED,
          new FailureCause(problem + ": " + download.getReadFailure(), problem));
    } else if (truncated && !tools.hasFeature(Feature.DAMAGE_DETECTION)) {
      return "the stream ended early, and the target's backup tools lack DAMAGE_DETECTION";
    }
    int length =
        step.truncated() ? (int) BackupFile.drawOffset(random, bytes.length) : bytes.length;
    ToolProcess.Result result =
        replaceFile(
            root ->
                tools
                    .getTools()
                    .saveBackup(
                        new ByteArrayInputStream(bytes, 0, length), root.resolve(BackupFile.NAME)));
    if (truncated && !result.returned() && !result.hung()) {
      return step.truncated() ? null : "the stream ended early";
    }
    return finishBackup("backup", result);
  }

  private @Nullable Replica findSource(List<ClusterNode> nodes) {
    return nodes.stream()
        .filter(ClusterNode::isRunning)
        .min(Comparator.comparing(node -> !node.equals(group.getLeader())))
        .map(group::findReplica)
        .orElse(null);
  }

  @Nullable String exportDirectories(Step.Export step) {
    if (!tools.hasFeature(Feature.EXPORT)) {
      return "the target's backup tools lack EXPORT";
    }
    List<ClusterNode> nodes =
        group.selectNodes(step.nodes()).stream().filter(node -> !node.wasDiskReplaced()).toList();
    long nodeSet = nodes.stream().mapToLong(node -> NodeSet.createSingleton(node.getId())).sum();
    Configuration saved = group.getValidator().getSavedConfiguration();
    if (group.getCluster().isAnyNodeCorrupted()) {
      return DAMAGED;
    } else if (!Quorums.isMajority(saved, nodeSet)) {
      return "its nodes with their own disks are no quorum of " + saved;
    }

    nodes.forEach(node -> node.getExits().killProcess());
    tools.recordAction(new Event.BackupStarted(true));
    List<ExportedDisk> disks = new ArrayList<>();
    List<DiskImage> images = nodes.stream().map(ClusterNode::captureImage).toList();
    ToolProcess.Result result = step.mixed() ? exportWithOldDisks(images, disks) : null;
    if (result == null || !(result.returned() || result.hung())) {
      result = replaceFile(createExportCall(images, disks));
    }
    List<StorageCall> changes = disks.stream().flatMap(ExportedDisk::streamChanges).toList();
    if (!changes.isEmpty()) {
      String problem =
          "the export changed a node's directory by a "
              + ValueType.formatName(changes.get(0).kind());
      return tools.reportViolation(
          Event.FailureKind.TOOL_FAILED,
          new FailureCause(problem + " of " + changes.get(0).path(), problem));
    }
    return finishBackup("export", result);
  }

  /** The tool may refuse the directories of the earlier cluster, or ignore them. */
  private ToolProcess.@Nullable Result exportWithOldDisks(
      List<DiskImage> images, List<ExportedDisk> disks) {
    if (operator.earlier == null || !tools.hasFeature(Feature.CLUSTER_IDENTITY)) {
      return null;
    }
    Stream<DiskImage> oldImages =
        operator.earlier.imagesByNode().values().stream().filter(image -> !image.isDamaged());
    return replaceFile(createExportCall(Stream.concat(oldImages, images.stream()).toList(), disks));
  }

  /** Each attempt is a new process, so it gets disks without the locks of the last one. */
  private ToolProcess.Call createExportCall(List<DiskImage> images, List<ExportedDisk> disks) {
    return root -> {
      List<ExportedDisk> copies = images.stream().map(ExportedDisk::new).toList();
      disks.addAll(copies);
      tools
          .getTools()
          .exportDirectories(
              copies.stream().map(ExportedDisk::getRoot).toList(), root.resolve(BackupFile.NAME));
    };
  }

  private ToolProcess.Result replaceFile(ToolProcess.Call call) {
    ToolProcess.Result result =
        tools.repeatTool(-1L, operator.backup.disk(), call, this::requireEarlierBackup);
    if (!result.returned() && !result.hung()) {
      requireEarlierBackup(result.image());
    }
    return result;
  }

  /** An attempt that did not return must leave the saved backup, or a complete new one. */
  private void requireEarlierBackup(DiskImage disk) {
    BackupFile file = new BackupFile(disk);
    long voters = context.scenario().settings().getInitialVoters();
    int voter = Long.numberOfTrailingZeros(voters);
    if (operator.backupSaved
        && !file.hasSameContent(operator.backup)
        && !isRestorable(file, voter, voters)
        && isRestorable(operator.backup, voter, voters)) {
      reportLoss("a backup that did not finish destroyed the previous one");
    }
  }

  /**
   * Returns whether a voter recovers from {@code file} what the saved or the new backup may hold.
   */
  private boolean isRestorable(BackupFile file, int voter, long voters) {
    if (!file.isPresent()) {
      return false;
    }
    ToolProcess.Result result =
        ToolProcess.runTool(
            context,
            operator,
            group.getCluster().getNode(voter),
            DiskImage.EMPTY,
            null,
            tools.createRestoreCall(voter, voters, file.openPath()));
    if (!result.returned()) {
      return false;
    }
    RecoveredState state =
        IsolatedNode.probeDuringRun(
                context,
                context::target,
                tools.createRestoredScenario(voters),
                voter,
                result.image(),
                new NodeTime(
                    1,
                    operator.getNextToolStartMicros(context.queue().getNowMicros()),
                    operator.getWallClockOffsetMillis()))
            .state();
    return state != null && group.getValidator().isPermittedInBackup(state);
  }

  private @Nullable String finishBackup(String toolName, ToolProcess.Result result) {
    if (!result.returned()) {
      return tools.reportFailure(toolName, result);
    }
    BackupFile durable = new BackupFile(tools.losePower(0, result.image()).createImage());
    group.getValidator().recordPrecondition(Precondition.SAVED_BACKUP);
    if (!durable.hasSameContent(new BackupFile(result.image()))) {
      return reportLoss(
          "a power loss after the " + toolName + " had returned changed or removed its file");
    }
    operator.backup = durable;
    operator.backupSaved = true;
    tools.recordAction(new Event.BackupSaved());
    return null;
  }

  private String reportLoss(String problem) {
    return tools.reportViolation(Event.FailureKind.BACKUP_LOST, new FailureCause(problem, problem));
  }
}
