package io.crashpoint.simulator.node;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskImage;
import io.crashpoint.disk.DiskState;
import io.crashpoint.disk.IoFault;
import io.crashpoint.disk.SimulatedDisk;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.sandbox.Sandbox;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.scenario.step.ValueType;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.InvalidSettingException;
import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeObserver;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.TargetNode;
import io.crashpoint.target.TaskExecutor;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One life of a node's process: the environment that the adapter sees. Once it has ended, nothing
 * that it does has an effect.
 */
public final class Incarnation implements NodeEnvironment, NodeObserver {
  static final Event TIMER_FIRED = new Event.TimerFired();

  /**
   * Tasks in a row without any event, after which a library that only reposts tasks counts as hung.
   */
  private static final int MAX_SILENT_TASK_COUNT = 1_000_000;

  private static final long CLOCK_ORIGIN_MILLIS = 1_000_000_000;
  private static final long MAX_TIMER_MILLIS = 1L << 40;
  private static final int ENTRY_OVERHEAD_BYTES = 100;
  private static final FailureCause HANG =
      new FailureCause("a task exceeded its loop budget", "loop budget");

  private final RunContext context;
  private final IncarnationHost host;
  private final int nodeId;
  private final RandomStream timing;
  private final Random libraryRandom;
  private final long extraIterations;
  private final long clockOffsetMillis;
  private final long clockRatePercent;
  private final SimulatedDisk disk;
  private final KeyValueStateMachine stateMachine;
  private final NodeSettings settings;
  private final SimulatedExecutor protocolExecutor;
  private final List<SimulatedExecutor> backgroundExecutors = new ArrayList<>();
  private SimulatedExecutor currentExecutor;
  private @Nullable TargetNode targetNode;
  private @Nullable String storageRole;
  private long taskElapsedMicros;
  private int silentTaskCount;
  private boolean alive = true;

  /** {@code number} counts the node's starts; formatting and probes use 0. */
  public Incarnation(
      RunContext context, IncarnationHost host, int nodeId, int number, DiskImage image) {
    this.context = context;
    this.host = host;
    this.nodeId = nodeId;
    long index = (long) number * NodeSet.MAX_NODE_COUNT + nodeId;
    timing = context.createRandom("timing", index);
    libraryRandom =
        new Random(RandomStream.deriveSeed(context.scenario().seed(), "library", index));
    // One task may pass twice over a snapshot and the whole log, byte by byte.
    extraIterations =
        2
            * (context.getSetting(Setting.SNAPSHOT_BYTES)
                + context.scenario().countOperations()
                    * (ENTRY_OVERHEAD_BYTES + context.getSetting(Setting.VALUE_BYTES)));
    RandomStream clock = context.createRandom("clock", nodeId);
    long skewPercent = context.getSetting(Setting.CLOCK_SKEW_PERCENT);
    clockOffsetMillis =
        CLOCK_ORIGIN_MILLIS
            + clock.drawBetween(
                0, context.getSetting(Setting.CLOCK_OFFSET) / ValueType.MILLISECOND);
    clockRatePercent = 100 + clock.drawBetween(-skewPercent, skewPercent);
    disk = new SimulatedDisk(image, this::interceptCall, context.pagePool());
    stateMachine =
        new KeyValueStateMachine(context.getSetting(Setting.SNAPSHOT_BYTES), this::recordEvent);
    Settings values = context.scenario().settings();
    settings =
        new NodeSettings(
            values.getLong(Setting.ELECTION_TIMEOUT) / ValueType.MILLISECOND,
            values.getLong(Setting.HEARTBEAT_INTERVAL) / ValueType.MILLISECOND,
            values.getInt(Setting.SNAPSHOT_CHUNK_BYTES),
            values.getInt(Setting.SNAPSHOT_INTERVAL),
            context.scenario().library());
    protocolExecutor = new SimulatedExecutor(this, context.queue(), () -> 1);
    currentExecutor = protocolExecutor;
  }

  /** A call into the adapter that may fail with an I/O error. */
  interface AdapterCall {
    void run() throws IOException;
  }

  /** Runs {@code call} now, as a task of the protocol executor. */
  void runAdapterCall(AdapterCall call) {
    protocolExecutor.submitFromOutside(
        () -> {
          try {
            call.run();
          } catch (IOException exception) {
            reportFailure(exception);
          }
        });
  }

  public void startNode() {
    runAdapterCall(() -> targetNode = context.target().getTarget().startNode(this));
  }

  /** Calls the node on its protocol executor, unless the incarnation ends first. */
  public void submitCall(Consumer<TargetNode> call) {
    protocolExecutor.submitFromOutside(() -> call.accept(Objects.requireNonNull(targetNode)));
  }

  /** Runs {@code task} and returns the time at which it ends. */
  long runTask(SimulatedExecutor executor, Runnable task) {
    if (!alive) {
      return 0;
    }
    Sandbox sandbox = context.sandbox();
    currentExecutor = executor;
    sandbox.enter(this);
    sandbox.extendBudget(extraIterations);
    try {
      task.run();
    } catch (Throwable exception) {
      reportException(Event.FailureKind.THREW, exception);
    } finally {
      if (sandbox.isBudgetExceeded() || ++silentTaskCount > MAX_SILENT_TASK_COUNT) {
        reportHang();
      }
      sandbox.exit();
    }
    if (!alive && targetNode != null) {
      releaseResources();
    }
    long endMicros = getTaskTimeMicros();
    taskElapsedMicros = 0;
    return endMicros;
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
    if (node != null) {
      context.sandbox().enter(this);
      try {
        node.releaseResources();
      } finally {
        context.sandbox().exit();
      }
    }
  }

  public boolean isAlive() {
    return alive;
  }

  /** Returns whether no executor has a running or queued task. */
  public boolean isIdle() {
    for (SimulatedExecutor executor : backgroundExecutors) {
      if (!executor.isIdle()) {
        return false;
      }
    }
    return protocolExecutor.isIdle();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedExecutor getCurrentExecutor() {
    return currentExecutor;
  }

  /** Returns virtual time plus the time that the running task has spent in syncs. */
  public long getTaskTimeMicros() {
    return context.queue().getNowMicros() + taskElapsedMicros;
  }

  /** Returns the virtual time in which this node's clock advances by {@code delayMillis}. */
  long convertDelay(long delayMillis) {
    return Math.max(0, Math.min(delayMillis, MAX_TIMER_MILLIS))
            * ValueType.MILLISECOND
            * 100
            / clockRatePercent
        + 1;
  }

  /** Blocks background executor {@code number}, counted from 1, or all of them for 0. */
  public void stallExecutors(long number, long untilMicros) {
    for (int index = 0; index < backgroundExecutors.size(); index++) {
      if (number == 0 || (number - 1) % backgroundExecutors.size() == index) {
        backgroundExecutors.get(index).blockUntil(untilMicros);
      }
    }
  }

  /** Makes the running task take {@code delayMicros} longer. */
  public void delayTask(long delayMicros) {
    taskElapsedMicros += delayMicros;
  }

  public void pauseUntil(long untilMicros) {
    protocolExecutor.blockUntil(untilMicros);
    stallExecutors(0, untilMicros);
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
    IoFault fault = host.interceptCall(call);
    if (!alive) {
      throw new CrashSignal();
    }
    if (call.kind() == CallKind.SYNC
        || call.kind() == CallKind.DATA_SYNC
        || call.kind() == CallKind.SYNC_DIRECTORY) {
      taskElapsedMicros += timing.nextLong(context.getSetting(Setting.DISK_LATENCY) + 1);
    }
    return fault;
  }

  private void reportException(Event.FailureKind kind, Throwable exception) {
    if (exception instanceof OutOfMemoryError error) {
      throw error;
    }
    if (exception instanceof InvalidSettingException badInput) {
      throw badInput;
    }
    if (exception instanceof LinkageError) {
      throw new IllegalStateException(
          "the target's jars are incomplete or do not match (--library replaces every library jar): "
              + exception,
          exception);
    }
    if (exception instanceof StackOverflowError || context.sandbox().isBudgetExceeded()) {
      reportHang();
    } else if (alive) {
      host.handleFailure(kind, FailureCause.describeException(exception, context.target()));
    }
  }

  private void reportHang() {
    if (alive) {
      host.handleFailure(Event.FailureKind.HUNG, HANG);
    }
  }

  @Override
  public int getNodeId() {
    return nodeId;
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
    return clockOffsetMillis
        + context.queue().getNowMicros() * clockRatePercent / (100 * ValueType.MILLISECOND);
  }

  @Override
  public Random getRandom() {
    return libraryRandom;
  }

  @Override
  public TaskExecutor getProtocolExecutor() {
    return protocolExecutor;
  }

  @Override
  public TaskExecutor createBackgroundExecutor(String name) {
    // Executors differ in speed, so that over many seeds each of them falls behind the others.
    long maximumDelay = context.getSetting(Setting.DISK_LATENCY) >> timing.nextInt(6);
    SimulatedExecutor executor =
        new SimulatedExecutor(
            this, context.queue(), () -> 1 + timing.nextLong(maximumDelay + 1) + host.drawStall());
    backgroundExecutors.add(executor);
    return executor;
  }

  @Override
  public void sendMessage(int receiver, Object payload, Message message) {
    if (alive) {
      context.sandbox().chargeEvent();
      silentTaskCount = 0;
      host.sendMessage(receiver, payload, message, getTaskTimeMicros());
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
