package io.crashpoint.simulator.restore;

import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.cluster.ConsensusGroup;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.optional.BackupTools;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Calls the tools for one cluster with their armed faults, and reports their failures. */
final class ToolRunner {
  private final RunContext context;
  private final ConsensusGroup group;
  private final Operator operator;

  ToolRunner(RunContext context, ConsensusGroup group, Operator operator) {
    this.context = context;
    this.group = group;
    this.operator = operator;
  }

  BackupTools getTools() {
    return Objects.requireNonNull(context.target().getTarget().getBackupTools());
  }

  boolean hasFeature(BackupTools.Feature feature) {
    return getTools().getFeatures().contains(feature);
  }

  /**
   * Repeats {@code call} until it returns, or fails without a fault.
   *
   * @param nodes those whose armed faults it meets
   * @param interruptionListener receives the disk after each attempt that a fault ended
   */
  ToolProcess.Result repeatTool(
      long nodes,
      DiskImage firstImage,
      ToolProcess.Call call,
      Consumer<DiskImage> interruptionListener) {
    DiskImage image = firstImage;
    while (true) {
      Operator.ArmedFault<Step.InterruptTool> fault =
          operator.pollFault(Step.InterruptTool.class, nodes);
      ToolProcess.Result result =
          ToolProcess.runTool(
              context,
              operator,
              group.getCluster().getNode(Long.numberOfTrailingZeros(nodes)),
              image,
              fault == null ? null : fault.step(),
              call);
      InjectedFault injected = result.injectedFault();
      if (injected != null) {
        group.getCluster().reportToolFault(injected);
      } else if (fault != null) {
        group
            .getCluster()
            .getFaultInjector()
            .recordSkippedStep(
                fault.step(), fault.stepIndex(), "the tool made no such storage call");
      }
      if (result.returned() || result.hung() || injected == null) {
        group.getValidator().recordPrecondition(Precondition.TOOL_CALL);
        return result;
      }
      image = result.image();
      interruptionListener.accept(image);
    }
  }

  /** Injects a power loss after a tool has returned on the machine of {@code node}. */
  InjectedFault losePower(int node, DiskImage image) {
    InjectedFault powerLoss = ToolProcess.createPowerLoss(context, node, image);
    group.getCluster().reportToolFault(powerLoss);
    return powerLoss;
  }

  /** Returns the scenario as the next restored cluster sees it. */
  Scenario createRestoredScenario(long voters) {
    Settings settings = context.scenario().settings();
    return context
        .scenario()
        .withSettings(
            settings.withRestore(new Settings.Restore(settings.getClusterNumber() + 1, voters)));
  }

  /** Returns the call that restores {@code node} from {@code file}. */
  ToolProcess.Call createRestoreCall(int node, long voters, Path file) {
    int clusterNumber = context.scenario().settings().getClusterNumber() + 1;
    Configuration configuration = new Configuration(voters, 0, 0);
    return root ->
        getTools()
            .restoreNode(
                new BackupTools.NewVoter(
                    node, clusterNumber, configuration, context.scenario().library(), root),
                file);
  }

  /** Ends the run with the failure of {@code result}, and returns why its step is incomplete. */
  String reportFailure(String toolName, ToolProcess.Result result) {
    FailureCause cause = Objects.requireNonNull(result.failure());
    return reportViolation(
        Event.FailureKind.TOOL_FAILED,
        new FailureCause(
            "the " + toolName + " failed without a fault: " + cause.reason(),
            toolName + ", " + cause.site(),
            cause.stack(),
            ""));
  }

  /** A tool is no node, so a node that can still run records its violation. */
  String reportViolation(Event.FailureKind kind, FailureCause cause) {
    if (!context.queue().isHalted()) {
      getRecordingNode().failIncarnation(kind, incarnation -> cause);
    }
    return cause.reason();
  }

  void recordAction(Event.OperatorAction action) {
    getRecordingNode().recordProcessEvent(action);
  }

  private ClusterNode getRecordingNode() {
    List<ClusterNode> nodes = group.selectNodes(Nodes.ALL);
    return nodes.stream()
        .filter(node -> !node.getExits().isCorrupted())
        .findFirst()
        .orElse(nodes.get(0));
  }
}
