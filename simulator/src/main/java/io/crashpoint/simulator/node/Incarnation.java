package io.crashpoint.simulator.node;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.runtime.ConsoleStream;
import io.crashpoint.sandbox.runtime.RunState;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.threads.SharedLocks;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.sandbox.time.ClockCalls;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.TargetNode;
import io.crashpoint.target.TaskExecutor;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.target.workload.WorkloadDriver;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One life of a node's process: the environment that the adapter sees. Once it has ended, nothing
 * that it does has an effect.
 */
public final class Incarnation implements NodeEnvironment, NodeObserver, Scheduler.TaskRunner {
  private static final Event TIMER_FIRED = new Event.TimerFired();

  /**
   * Tasks in a row without any event, after which a library that only reposts tasks counts as hung.
   */
  private static final int MAX_SILENT_TASK_COUNT = 1_000_000;

  private static final int ENTRY_OVERHEAD_BYTES = 100;

  private final RunContext context;
  private final IncarnationHost host;
  private final int nodeId;
  private final Random libraryRandom;
  private final long extraIterations;
  private final NodeClock clock;
  private final SimulatedDisk disk;
  private final KeyValueStateMachine stateMachine;
  private final WorkloadDriver workloadDriver =
      new WorkloadDriver(this::observeWorkload, this::reportFailure);
  private final NodeSettings settings;
  private final Scheduler scheduler;
  private @Nullable TargetNode targetNode;
  private @Nullable String storageRole;
  private @Nullable Throwable runError;
  private int silentTaskCount;
  private boolean alive = true;

  /** {@code number} counts the node's starts; formatting and probes use 0. */
  public Incarnation(
      RunContext context, IncarnationHost host, int nodeId, int number, DiskImage image) {
    this.context = context;
    this.host = host;
    this.nodeId = nodeId;
    long index = (long) number * NodeSet.MAX_NODE_COUNT + nodeId;
    libraryRandom =
        new Random(RandomStream.deriveSeed(context.scenario().seed(), "library", index));
    // One task may pass twice over a snapshot and the whole log, byte by byte.
    extraIterations =
        2
            * (context.getSetting(Setting.SNAPSHOT_BYTES)
                + 2 * context.scenario().countSizedBytes()
                + context.scenario().countOperations()
                    * (ENTRY_OVERHEAD_BYTES + context.getSetting(Setting.VALUE_BYTES)));
    clock = NodeClock.drawClock(context, nodeId);
    disk = new SimulatedDisk(image, this::interceptCall, context.pagePool());
    disk.setClock(() -> ClockCalls.getWallMillis(this));
    stateMachine =
        new KeyValueStateMachine(
            context.getSetting(Setting.SNAPSHOT_BYTES),
            this::recordEvent,
            context.target().getWorkload() == null ? null : workloadDriver);
    Settings values = context.scenario().settings();
    settings =
        new NodeSettings(
            values.getValue(Setting.ELECTION_TIMEOUT).toMillis(),
            values.getValue(Setting.HEARTBEAT_INTERVAL).toMillis(),
            values.getInt(Setting.SNAPSHOT_CHUNK_BYTES),
            values.getInt(Setting.SNAPSHOT_INTERVAL),
            context.scenario().library());
    scheduler =
        new Scheduler(
            context.queue(),
            clock,
            context.createRandom("timing", index),
            context.getMicros(Setting.DISK_LATENCY),
            context.target().getThreadMode(),
            this);
    scheduler.setPreemptor(host.getPreemptor());
  }

  /** A call into the adapter that may fail with an I/O error. */
  interface AdapterCall {
    void run() throws IOException;
  }

  /** Runs {@code call} now, as a task of the protocol executor. */
  void runAdapterCall(AdapterCall call) {
    scheduler
        .getProtocolExecutor()
        .submitFromOutside(
            () -> {
              try {
                call.run();
              } catch (IOException exception) {
                reportFailure(exception);
              }
            });
  }

  public void startNode() {
    runAdapterCall(
        () -> {
          openWorkload();
          if (alive) {
            targetNode = context.target().getTarget().startNode(this);
          }
        });
  }

  /** Starts the workload's state without a library. */
  public void startWorkload() {
    runAdapterCall(this::openWorkload);
  }

  /** Applies {@code command} to the state that {@link #startWorkload} opened. */
  public void applyToWorkload(long index, byte[] command) {
    runAdapterCall(() -> workloadDriver.applyCommand(index, command));
  }

  private void openWorkload() throws IOException {
    Workload workload = context.target().getWorkload();
    if (workload != null) {
      workloadDriver.openState(workload, getDataDirectory());
    }
  }

  private void observeWorkload(WorkloadDriver.Observation observation) {
    if (alive) {
      host.observeWorkload(observation);
    }
  }

  /** Calls the node on its protocol executor, unless the incarnation ends first. */
  public void submitCall(Consumer<TargetNode> call) {
    scheduler
        .getProtocolExecutor()
        .submitFromOutside(() -> call.accept(Objects.requireNonNull(targetNode)));
  }

  @Override
  public void runTask(Runnable task) {
    Sandbox sandbox = context.sandbox();
    enterSandbox();
    try {
      task.run();
    } catch (Throwable exception) {
      reportException(Event.FailureKind.THREW, exception);
    } finally {
      if (sandbox.isBudgetExceeded()
          || (!scheduler.hasLibraryThreads() && ++silentTaskCount > MAX_SILENT_TASK_COUNT)) {
        endWithFailure(FailureClassifier.HANG);
      }
      SharedLocks.releaseAll(sandbox);
      sandbox.exit();
    }
    if (runError != null) {
      discardThreads();
      FailureClassifier.throwRunError(runError);
    }
    if (!alive && targetNode != null) {
      releaseResources();
    }
  }

  private void enterSandbox() {
    context.sandbox().enter(this, scheduler.getThreads());
    context.sandbox().extendBudget(extraIterations);
  }

  @Override
  public void renewBudget() {
    if (context.sandbox().isBudgetExceeded()) {
      endWithFailure(FailureClassifier.HANG);
    }
    enterSandbox();
  }

  @Override
  public void handleTaskException(Throwable exception) {
    reportException(Event.FailureKind.THREW, exception);
  }

  @Override
  public void handleThreadException(String threadName, Throwable exception) {
    if (FailureClassifier.isRunError(exception)) {
      handleTaskException(exception);
    } else {
      writeLog("Exception in thread \"" + threadName + "\" ");
      exception.printStackTrace(ConsoleStream.getStream());
    }
  }

  /** Frees the stacks of the threads. Whatever their unwinding does leaves no mark on the run. */
  private void discardThreads() {
    ThreadScheduler threads = scheduler.getThreads();
    if (threads != null && threads.hasLiveThreads()) {
      Sandbox sandbox = context.sandbox();
      Object runState = sandbox.saveRunState();
      sandbox.suspendTask(new RunState(0));
      enterSandbox();
      threads.discardThreads();
      sandbox.restoreRunState(runState);
    }
  }

  @Override
  public void onTimer() {
    recordEvent(TIMER_FIRED);
  }

  /** Fences the incarnation, and returns its disk at this instant. */
  public DiskState end() {
    DiskState state = disk.captureState();
    alive = false;
    disk.fence();
    return state;
  }

  /** Lets the adapter of an ended incarnation release native resources. No task may be running. */
  public void releaseResources() {
    TargetNode node = targetNode;
    targetNode = null;
    discardThreads();
    if (node != null) {
      enterSandbox();
      scheduler.setInlineExecutor(scheduler.getProtocolExecutor());
      try {
        node.releaseResources();
      } finally {
        context.sandbox().exit();
      }
    }
  }

  @Override
  public boolean isAlive() {
    return alive;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public void recordEvent(Event event) {
    if (alive) {
      context.sandbox().chargeEvent();
      silentTaskCount = 0;
      host.recordEvent(event);
    }
  }

  private @Nullable IoFault interceptCall(StorageCall call) {
    context.sandbox().chargeEvent();
    silentTaskCount = 0;
    boolean isSync =
        call.kind() == CallKind.SYNC
            || call.kind() == CallKind.DATA_SYNC
            || call.kind() == CallKind.SYNC_DIRECTORY;
    // The disk reads a file's state only after it has intercepted the sync, so others may run here.
    boolean suspends = isSync && scheduler.hasLibraryThreads();
    String role = storageRole;
    if (suspends) {
      storageRole = null;
      scheduler.awaitDisk(host.drawStall());
      storageRole = role;
    }
    IoFault fault = host.interceptCall(call);
    if (!alive) {
      throw new CrashSignal();
    }
    if (suspends) {
      storageRole = null;
      scheduler.awaitTaskTime();
      storageRole = role;
    } else if (isSync) {
      scheduler.addSyncLatency();
    }
    return fault;
  }

  private void reportException(Event.FailureKind kind, Throwable exception) {
    if (FailureClassifier.isRunError(exception)) {
      // It is thrown after the task, so that the library can neither catch nor wrap it.
      runError = Objects.requireNonNullElse(runError, exception);
      alive = false;
    } else if (alive) {
      endWithFailure(FailureClassifier.classifyException(kind, exception, context));
    }
  }

  @Override
  public void endWithFailure(FailureClassifier.Failure failure) {
    if (alive) {
      host.handleFailure(failure.kind(), failure.cause());
    }
  }

  @Override
  public int getNodeId() {
    return nodeId;
  }

  @Override
  public List<Integer> getNodeIds() {
    return IntStream.range(0, context.scenario().settings().getNodeCount()).boxed().toList();
  }

  @Override
  public Configuration getInitialConfiguration() {
    return RunContext.getInitialConfiguration(context.scenario());
  }

  @Override
  public void writeLog(String text) {
    if (alive) {
      host.writeLog(text);
    }
  }

  @Override
  public NodeSettings getSettings() {
    return settings;
  }

  @Override
  public Path getDataDirectory() {
    return disk.getRoot();
  }

  @Override
  public void setStorageRole(@Nullable String role) {
    storageRole = role;
  }

  /** Returns the role that the adapter declared for the current storage call, or null. */
  public @Nullable String getStorageRole() {
    return storageRole;
  }

  @Override
  public long getTimeMillis() {
    return clock.getTimeMillis(context.queue().getNowMicros());
  }

  @Override
  public long getWallClockOffsetMillis() {
    return host.getWallClockOffsetMillis();
  }

  @Override
  public Random getRandom() {
    return libraryRandom;
  }

  @Override
  public TaskExecutor getProtocolExecutor() {
    return scheduler.getProtocolExecutor();
  }

  @Override
  public TaskExecutor createBackgroundExecutor(String name) {
    return scheduler.createBackgroundExecutor(name, host::drawStall);
  }

  @Override
  public void sendMessage(int receiver, Object payload, Message message) {
    if (alive) {
      context.sandbox().chargeEvent();
      silentTaskCount = 0;
      host.sendMessage(receiver, payload, message, scheduler.getTaskTimeMicros());
    }
  }

  @Override
  public KeyValueStateMachine getStateMachine() {
    return stateMachine;
  }

  @Override
  public NodeObserver getObserver() {
    return this;
  }

  @Override
  public void reportClaim(Event.Claim claim) {
    recordEvent(claim);
  }

  @Override
  public void reportRecovered(RecoveredState state) {
    recordEvent(new Event.Recovered(state));
  }

  @Override
  public void reportFailure(Throwable cause) {
    reportException(Event.FailureKind.STOPPED, cause);
  }
}
