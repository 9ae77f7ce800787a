package io.crashpoint.simulator.restore;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.LostEffect;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.runtime.RunState;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.fault.FileRoles;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.fault.RestoredDisk;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.Incarnation;
import io.crashpoint.simulator.node.IncarnationHost;
import io.crashpoint.simulator.node.StallDiagnosis;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One call of a backup tool, in a process and a virtual time of its own. */
final class ToolProcess implements IncarnationHost {
  /** A tool's work on the disk with the given root. */
  interface Call {
    void callTool(Path root) throws IOException;
  }

  /**
   * How a call ended.
   *
   * @param image the disk afterwards, with what is still unsynced
   * @param injectedFault the fault, if its storage call was reached
   * @param failure the exception or hang that ended the call, or null
   * @param hung whether the failure is no exception, so that nothing makes it legal
   * @param calls the storage calls that change the disk
   */
  record Result(
      boolean returned,
      DiskImage image,
      @Nullable InjectedFault injectedFault,
      @Nullable FailureCause failure,
      boolean hung,
      List<RestoredDisk.ToolCall> calls) {}

  private final ClusterNode node;
  private final RunState runState;
  private final long wallClockOffsetMillis;
  private final Incarnation process;
  private final Step.@Nullable InterruptTool fault;
  private final List<RestoredDisk.ToolCall> calls = new ArrayList<>();
  private boolean faultInjected;
  private boolean returned;
  private boolean hung;
  private @Nullable FailureCause failure;
  private @Nullable DiskState finalState;

  private ToolProcess(
      RunContext context,
      Operator operator,
      ClusterNode node,
      DiskImage image,
      Step.@Nullable InterruptTool fault) {
    this.fault = fault;
    this.node = node;
    runState = context.sandbox().getRunState();
    runState.clearForeignFiles();
    wallClockOffsetMillis = operator.getWallClockOffsetMillis();
    process =
        new Incarnation(context, this, node.getId(), operator.allocateToolIncarnation(), image);
  }

  /** Runs {@code call} on {@code image} while the cluster's time stands still. */
  static Result runTool(
      RunContext context,
      Operator operator,
      ClusterNode node,
      DiskImage image,
      Step.@Nullable InterruptTool fault,
      Call call) {
    RunContext ownContext = context.withNewQueue();
    long startMicros = operator.getNextToolStartMicros(context.queue().getNowMicros());
    ownContext.queue().advanceTime(startMicros);
    ToolProcess tool = new ToolProcess(ownContext, operator, node, image, fault);
    tool.process.submitTask(
        () -> {
          call.callTool(tool.process.getDataDirectory());
          tool.returned = tool.process.isAlive();
        });
    BooleanSupplier finished = () -> tool.returned || tool.finalState != null;
    if (!ownContext.confirmAttempt(
        () -> ownContext.queue().runUntil(finished, context.getRecoveryBoundMicros()))) {
      if (ownContext.queue().isHalted()) {
        context.queue().haltRun(); // An undecided loop makes the run inconclusive.
      }
      FailureCause stall = new FailureCause("it did not return", "no return");
      tool.handleFailure(
          Event.FailureKind.HUNG,
          new StallDiagnosis(stall, (startMicros + ownContext.queue().getNowMicros()) / 2)
              .explainStall(tool.process, List.of(), ""));
    }
    DiskState state = tool.endProcess();
    tool.process.releaseResources();
    operator.recordToolEnd(ownContext.queue().getNowMicros());
    InjectedFault injected =
        fault != null && tool.faultInjected
            ? createFault(
                context, node.getId(), state, FaultEffect.create(fault.kind(), fault.loss()))
            : null;
    return new Result(
        tool.returned,
        injected == null ? state.createImage(DiskModel.PROCESS, Loss.NONE) : injected.createImage(),
        injected,
        tool.failure,
        tool.hung,
        tool.calls);
  }

  /** Returns a power loss of the machine of {@code node}, whose disk is {@code image}. */
  static InjectedFault createPowerLoss(RunContext context, int node, DiskImage image) {
    return createFault(
        context, node, captureState(image), FaultEffect.create(FaultKind.POWER_LOSS, Loss.ALL));
  }

  /** The fault damages no synced byte, and the run's masks apply to it. */
  private static InjectedFault createFault(
      RunContext context, int node, DiskState state, FaultEffect effect) {
    DiskModel model = context.scenario().settings().getDiskModel(effect.kind());
    model = model == DiskModel.CORRUPT ? DiskModel.LINUX : model;
    List<Mask> masks = context.scenario().masks();
    List<LostEffect> keptEffects =
        masks.isEmpty()
            ? List.of()
            : new FileRoles(context.target().getTarget())
                .selectSyncedEffects(state.listLostEffects(model, effect.loss()), masks);
    return new InjectedFault(node, null, effect, -1, state, model, keptEffects, false);
  }

  private static DiskState captureState(DiskImage image) {
    return new SimulatedDisk(image, call -> null).captureState();
  }

  private DiskState endProcess() {
    if (finalState == null) {
      finalState = process.endProcess();
    }
    return finalState;
  }

  @Override
  public @Nullable IoFault interceptCall(StorageCall call) {
    runState.checkForeignFileAccess(call.path());
    if (!call.kind().isMutation()) {
      return null;
    }
    calls.add(new RestoredDisk.ToolCall(call, process.getStorageRole(), new Throwable()));
    if (fault == null || faultInjected || calls.size() < fault.atCall()) {
      return null;
    }
    IoFault error = fault.kind().getIoFault();
    faultInjected = error == null || error.isApplicableTo(call);
    if (error == null) {
      endProcess();
    }
    return faultInjected ? error : null;
  }

  @Override
  public long getWallClockOffsetMillis() {
    return wallClockOffsetMillis;
  }

  @Override
  public void writeLog(String text) {
    node.writeLog(text);
  }

  @Override
  public void handleFailure(Event.FailureKind kind, FailureCause cause) {
    endProcess();
    failure = cause;
    hung = kind == Event.FailureKind.HUNG;
  }
}
