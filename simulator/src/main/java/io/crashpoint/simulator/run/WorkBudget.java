package io.crashpoint.simulator.run;

import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.StateDigest;

/**
 * Bounds the work that a run does without progress. Virtual time cannot: a livelock may fill one
 * election timeout with any number of messages or transfers.
 *
 * <p>Work is counted in units of about a microsecond of CPU time, and is a function of the build
 * and the scenario. The budget is a token bucket. Answered operations, newer snapshots, injected
 * crashes and virtual time add several times what they cost a correct library. When it is empty,
 * the {@link EventQueue} halts until {@link #refillBudget}.
 */
public final class WorkBudget {
  /** The work of running a simulated thread until it blocks. */
  public static final int SLICE_WORK = 16;

  private static final int EVENT_WORK = 3;

  /** Includes the reads and stats that follow an open or a listing. */
  private static final int OPEN_WORK = 40;

  private static final int START_WORK = 2_000;
  private static final int BYTES_PER_WORK = 500;

  private static final long BASE_CAPACITY = 4_000_000;
  private static final int TRANSFERS_PER_NODE = 4;
  private static final int MAX_EXHAUSTION_COUNT = 8;

  /** A transfer sends, writes and loads each byte. */
  private static final int PASSES_PER_TRANSFER = 3;

  private static final int CHUNK_WORK = 150;
  private static final int OPERATION_CREDIT_PER_NODE = 600;
  private static final int CRASH_CREDIT = 250_000;

  private static final int HEARTBEAT_CREDIT_PER_NODE = 800;

  private final RunContext context;
  private final EventQueue queue;
  private final int nodeCount;

  /** For each node, the last command of the newest snapshot that it has captured or restored. */
  private final long[] snapshotIndexes;

  private long capacity;
  private long operationCredit;
  private long stateBytes;
  private long chunkBytes;
  private long transferWork;
  private long creditedMicros;
  private int exhaustionCount;

  /** Limits the queue of {@code context}, starting with a full budget. */
  public WorkBudget(RunContext context) {
    this.context = context;
    queue = context.queue();
    nodeCount = context.scenario().settings().getNodeCount();
    snapshotIndexes = new long[nodeCount];
    queue.setWorkLimit(queue.getWork());
    queue.setWorkLimitListener(this::creditElapsedTime);
    updateCapacity();
  }

  /** Adds the capacity that the sizes of the started steps need. */
  public void updateCapacity() {
    stateBytes = context.getSetting(Setting.SNAPSHOT_BYTES) + context.getValueBytes();
    chunkBytes = Math.min(stateBytes + 1, context.startedSteps().getSmallestChunkBytes());
    transferWork =
        PASSES_PER_TRANSFER * stateBytes / BYTES_PER_WORK
            + CHUNK_WORK * (stateBytes / chunkBytes + 1);
    long commandBytes = context.getSetting(Setting.VALUE_BYTES);
    operationCredit =
        nodeCount
            * (OPERATION_CREDIT_PER_NODE + commandBytes * TRANSFERS_PER_NODE / BYTES_PER_WORK);
    long previousCapacity = capacity;
    capacity =
        BASE_CAPACITY
            + operationCredit * context.startedSteps().countOperations()
            + transferWork * TRANSFERS_PER_NODE * nodeCount;
    addCredit(capacity - previousCapacity);
  }

  /** Returns whether the run was ended because livelocks that no rule judged kept recurring. */
  public boolean isExhaustionLimitReached() {
    return exhaustionCount >= MAX_EXHAUSTION_COUNT;
  }

  /** Resumes the queue if the budget was exhausted. */
  public void refillBudget() {
    exhaustionCount += queue.isWorkLimitExceeded() ? 1 : 0;
    if (isExhaustionLimitReached()) {
      queue.haltRun();
    }
    creditedMicros = queue.getNowMicros();
    queue.setWorkLimit(queue.getWork() + capacity);
    queue.clearWorkLimitExceeded();
  }

  public void chargeEvent(int node, Event event) {
    long work = EVENT_WORK;
    if (event instanceof Event.MessageSent sent) {
      work +=
          sent.message().kind() == Message.Kind.SNAPSHOT_CHUNK ? chunkBytes / BYTES_PER_WORK : 0;
    } else if (event instanceof Event.StorageCalled call) {
      work += call.call().equals("WRITE") ? call.length() / BYTES_PER_WORK : 0;
    } else if (event instanceof Event.WriteAcknowledged || event instanceof Event.ReadAnswered) {
      addCredit(operationCredit);
    } else if (event instanceof Event.SnapshotCaptured captured) {
      work += stateBytes / BYTES_PER_WORK;
      creditSnapshot(node, captured.state());
    } else if (event instanceof Event.SnapshotRestored restored) {
      work += restored.byteCount() / BYTES_PER_WORK;
      creditSnapshot(node, restored.state());
    } else if (event instanceof Event.Started) {
      work += START_WORK;
    } else if (event instanceof Event.Crashed) {
      addCredit(CRASH_CREDIT + 2 * transferWork);
    }
    queue.addWork(work);
  }

  /**
   * Charges a storage call that is no event, unless the number of such calls depends on the JDK.
   */
  public void chargeCall(CallAddress address) {
    if (!address.call().isMutation() && address.isJdkIndependent()) {
      queue.addWork(OPEN_WORK);
    }
  }

  private void creditSnapshot(int node, StateDigest state) {
    if (state.lastCommandIndex() > snapshotIndexes[node]) {
      snapshotIndexes[node] = state.lastCommandIndex();
      addCredit(2 * transferWork);
    }
  }

  private void creditElapsedTime() {
    long intervalMicros = context.getMicros(Setting.HEARTBEAT_INTERVAL);
    long intervalCount = (queue.getNowMicros() - creditedMicros) / intervalMicros;
    creditedMicros += intervalCount * intervalMicros;
    addCredit(intervalCount * HEARTBEAT_CREDIT_PER_NODE * nodeCount);
  }

  private void addCredit(long credit) {
    queue.setWorkLimit(Math.min(queue.getWorkLimit() + credit, queue.getWork() + capacity));
  }
}
