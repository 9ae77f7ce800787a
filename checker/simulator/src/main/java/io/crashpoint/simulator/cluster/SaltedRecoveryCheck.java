package io.crashpoint.simulator.cluster;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.model.Violation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.JvmSettings;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.simulator.run.NodeTime;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recovers each node's disk in a copy of its next build with other identity hash codes and orders,
 * as a real restart has. A simulated restart keeps them, because its classes stay loaded.
 */
public final class SaltedRecoveryCheck {
  private static final String SITE = "its recovery depends on identity hash codes";

  private final RunContext context;
  private final TraceValidator validator;
  private final ClusterNode node;
  private final NodeSetup setup;
  private final DiskImage image;

  private SaltedRecoveryCheck(RunContext context, ConsensusGroup group, ClusterNode node) {
    this.context = context;
    this.node = node;
    setup = node.getDeployment().getSetup();
    validator = group.getValidator();
    image =
        Objects.requireNonNull(node.findIncarnation())
            .getDisk()
            .captureState()
            .createImage(DiskModel.PROCESS, Loss.NONE);
  }

  /**
   * Runs the check between two tasks, if the scenario asks for it. A pass leaves no event.
   *
   * @return why the check could not run, or null
   */
  public static @Nullable String checkNodes(RunContext context, ConsensusGroup group) {
    if (!context.scenario().settings().getValue(JvmSettings.SALTED_RECOVERY)) {
      return null;
    }
    for (ClusterNode node : group.getCluster().getNodes()) {
      if (!context.queue().isHalted() && group.getAppliedCommandIndex(node) >= 0) {
        SaltedRecoveryCheck check = new SaltedRecoveryCheck(context, group, node);
        String problem;
        try {
          problem = check.findProblem(check.setup.target()::getSaltedCopy);
        } catch (CancellationException exception) {
          throw exception;
        } catch (IllegalArgumentException | IllegalStateException exception) {
          // For example, a JVM loads a native library only once. That is no failure of the target.
          return "the recovery in a second class loader could not run, and jvm.salted_recovery: false omits it: "
              + exception.getMessage();
        }
        check.reportProblem(problem);
      }
    }
    return null;
  }

  private void reportProblem(@Nullable String problem) {
    // A problem of both recoveries has another cause, which the search finds with a real crash.
    if (problem != null && findProblem(setup::target) == null) {
      FailureCause cause =
          new FailureCause(
              "in a new process, with other identity hash codes and hash orders: " + problem, SITE);
      node.getExits().killProcess();
      node.failIncarnation(Event.FailureKind.THREW, incarnation -> cause);
    }
  }

  /** Returns why the recovery by the target of {@code source} is wrong, or null. */
  private @Nullable String findProblem(Supplier<LoadedTarget> source) {
    IsolatedNode.Recovery recovery =
        probeRecovery(source).checkWorkload(node.getWorkloadObligation());
    if (recovery.state() == null) {
      return Objects.requireNonNull(recovery.failure()).reason();
    }
    Violation violation =
        validator
            .checkRecovery(validator.captureObligation(node.getId()), recovery.state())
            .violation();
    return violation == null ? null : violation.message();
  }

  private IsolatedNode.Recovery probeRecovery(Supplier<LoadedTarget> source) {
    return IsolatedNode.probeDuringRun(
        context,
        source,
        setup.scenario(),
        node.getId(),
        image,
        new NodeTime(
            node.getIncarnationNumber() + 1,
            context.queue().getNowMicros(),
            node.getWallClockOffsetMillis()));
  }
}
